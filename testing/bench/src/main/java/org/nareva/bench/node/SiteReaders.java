package org.nareva.bench.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.history.Replica;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.client.ReaderTls;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import tools.jackson.databind.json.JsonMapper;

/**
 * The hospitals of one process as readers. When a round opens, each reads {@code latest} at its
 * region, downloads those weights at its link's rate, and reads {@code latest} again.
 */
final class SiteReaders {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int CHUNK_SIZE = 256 << 10;

  private final RunnerConnection runner;
  private final Workload workload;
  private final SitePlan plan;
  private final List<Replica> replicas;
  private final HttpClient client;
  private final Set<SiteIndex> readingSites = ConcurrentHashMap.newKeySet();

  SiteReaders(RunnerConnection runner, Workload workload, Path federation) throws IOException {
    this.runner = runner;
    this.workload = workload;
    plan = new SitePlan(workload);
    replicas =
        List.of(
            JsonMapper.shared()
                .readValue(federation.resolve(WorkDirectory.READ_ENDPOINTS), Replica[].class));
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    Path certificate = federation.resolve(WorkDirectory.HTTP_CERTIFICATE);
    if (Files.exists(certificate)) {
      try (InputStream input = Files.newInputStream(certificate)) {
        builder.sslContext(
            ReaderTls.createContext(
                CertificateFactory.getInstance("X.509").generateCertificates(input)));
      } catch (GeneralSecurityException e) {
        throw new IOException("cannot read " + certificate, e);
      }
    }
    client = builder.build();
  }

  /** Has no effect while the site is still downloading an earlier version. */
  void startReading(SiteIndex site, long round) {
    if (readingSites.add(site)) {
      Thread.ofPlatform().daemon().name("site-reader").start(() -> readFromRegion(site, round));
    }
  }

  private void readFromRegion(SiteIndex site, long round) {
    List<Replica> endpoints = new ArrayList<>(replicas);
    endpoints.removeIf(replica -> !replica.group().equals(site.formatRegionId()));
    Collections.rotate(endpoints, site.site());
    try {
      for (Replica replica : endpoints) {
        try {
          Version version = readLatest(replica, site, round);
          long startNanos = System.nanoTime();
          boolean isIntact = downloadWeights(replica, version, site);
          report(isIntact ? Kind.WEIGHTS_READ : Kind.WEIGHTS_WRONG, site, round, startNanos);
          var _ = readLatest(replica, site, round);
          return;
        } catch (IOException _) {
          // A replica may be down.
        }
      }
      report(Kind.READ_FAILED, site, round, System.nanoTime());
    } catch (InterruptedException _) {
      // The process is ending.
    } finally {
      readingSites.remove(site);
    }
  }

  private Version readLatest(Replica replica, SiteIndex site, long round)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (InputStream body = openResource(replica, "latest/signed_record")) {
      Version version = Version.parseFrom(SignedVersion.parseFrom(body).getRecord());
      report(Kind.LATEST_READ, site, round, startNanos);
      return version;
    }
  }

  /** Returns whether the content has the record's hash. */
  private boolean downloadWeights(Replica replica, Version version, SiteIndex site)
      throws IOException, InterruptedException {
    double megabitsPerSecond = workload.linkMegabitsPerSecond() / plan.getSlowdown(site);
    double nanosPerByte = megabitsPerSecond == 0 ? 0 : 8000 / megabitsPerSecond;
    MessageDigest digest = BlobId.createDigest();
    try (var body =
        new DigestInputStream(openResource(replica, version.getNumber() + "/weights"), digest)) {
      byte[] chunk = new byte[CHUNK_SIZE];
      long dueNanos = System.nanoTime();
      for (int count; (count = body.readNBytes(chunk, 0, CHUNK_SIZE)) > 0; ) {
        dueNanos += (long) (count * nanosPerByte);
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      }
    }
    return ByteString.copyFrom(digest.digest()).equals(version.getWeights().getHash());
  }

  private InputStream openResource(Replica replica, String path)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        client.send(
            replica.createRequest(path).timeout(TIMEOUT).build(), BodyHandlers.ofInputStream());
    if (response.statusCode() != 200) {
      response.body().close();
      throw new IOException("GET " + path + " has status " + response.statusCode());
    }
    return response.body();
  }

  private void report(Kind kind, SiteIndex site, long round, long startNanos) {
    runner.report(
        new NodeEvent(
            0,
            kind,
            site.formatId(),
            site.formatRegionId(),
            round,
            System.nanoTime() - startNanos,
            ""));
  }
}
