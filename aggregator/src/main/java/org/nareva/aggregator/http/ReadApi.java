package org.nareva.aggregator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import java.util.OptionalLong;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.HttpConfig;
import org.nareva.protocol.config.HttpsCredentials;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.json.JsonMapper;

/** Serves saved versions over HTTP. {@code latest} is never cached; a numbered version may be. */
public final class ReadApi implements AutoCloseable {
  private static final int MAX_THREADS = 64;
  private static final int MIN_THREADS = 2;
  private static final String LATEST = "latest";

  private final NodeConfig node;
  private final HttpConfig config;
  private final @Nullable HttpsCredentials credentials;
  private final VersionSource source;
  private final VersionJson json;
  private final @Nullable Dashboard dashboard;
  private final Javalin server;

  private ReadApi(NodeConfig node, VersionSource source, @Nullable Dashboard dashboard) {
    this.dashboard = dashboard;
    this.node = node;
    config = node.getHttp();
    credentials = node.findHttpsCredentials().orElse(null);
    this.source = source;
    json = new VersionJson(source);
    server = Javalin.create(this::configureServer);
  }

  /** Starts the server, which also serves and closes {@code dashboard}. */
  public static ReadApi start(
      NodeConfig config, VersionSource source, @Nullable Dashboard dashboard) throws IOException {
    ReadApi api = new ReadApi(config, source, dashboard);
    try {
      api.server.start();
    } catch (JavalinException e) {
      throw new IOException(
          "cannot serve HTTP at " + config.getHttp().listen() + ": " + e.getMessage(), e);
    }
    return api;
  }

  @Override
  public void close() {
    server.stop();
    if (dashboard != null) {
      dashboard.close();
    }
  }

  private void configureServer(JavalinConfig javalin) {
    javalin.startup.showJavalinBanner = false;
    javalin.startup.showOldJavalinVersionWarning = false;
    javalin.startup.startupWatcherEnabled = false;
    javalin.http.compressionStrategy = CompressionStrategy.NONE;
    javalin.jetty.threadPool = new QueuedThreadPool(MAX_THREADS, MIN_THREADS);
    javalin.jetty.addConnector(
        (jetty, http) -> Connectors.create(jetty, http, config, credentials));
    javalin.routes.before(this::requireCredential);
    javalin.routes.get("/v1/roster", this::sendRoster);
    javalin.routes.get("/v1/models/{version}", this::sendDescription);
    javalin.routes.get("/v1/models/{version}/{artifact}", this::sendArtifact);
    if (dashboard != null) {
      dashboard.addRoutes(javalin);
    }
    javalin.routes.exception(RefusedException.class, ReadApi::sendRefusal);
    javalin.routes.exception(
        IOException.class,
        (e, context) ->
            sendRefusal(
                new RefusedException(Reason.STORAGE_FAILURE, "" + e.getMessage()), context));
  }

  private void requireCredential(Context context) {
    String token = config.token();
    if (token == null) {
      return;
    }
    if (!MessageDigest.isEqual(readToken(context).getBytes(UTF_8), token.getBytes(UTF_8))) {
      boolean isApi = context.path().startsWith("/v1/");
      context.header(
          Header.WWW_AUTHENTICATE, isApi ? "Bearer" : "Basic realm=\"nareva\", charset=\"UTF-8\"");
      throw new RefusedException(Reason.UNAUTHORIZED, "send \"Authorization: Bearer TOKEN\"");
    }
  }

  /** Returns the bearer token, or the password that a browser sends with any user name. */
  private static String readToken(Context context) {
    String header = String.valueOf(context.header(Header.AUTHORIZATION));
    if (header.startsWith("Basic ")) {
      try {
        String pair =
            new String(Base64.getDecoder().decode(header.substring("Basic ".length())), UTF_8);
        return pair.substring(pair.indexOf(':') + 1);
      } catch (IllegalArgumentException _) {
        return "";
      }
    }
    return header.startsWith("Bearer ") ? header.substring("Bearer ".length()) : "";
  }

  private void sendDescription(Context context) throws IOException, InterruptedException {
    context
        .result(json.describeVersion(readVersion(context).getRecord()))
        .contentType(ContentType.APPLICATION_JSON);
  }

  private void sendArtifact(Context context) throws IOException, InterruptedException {
    SignedVersion signed = readVersion(context);
    ByteString record = signed.getRecord();
    String name = context.pathParam("artifact");
    context.contentType(ContentType.APPLICATION_OCTET_STREAM);
    if (name.equals("record")) {
      context.result(record.toByteArray());
      return;
    }
    if (name.equals("signed_record")) {
      // The signatures change with the national keys.
      context.header(Header.CACHE_CONTROL, "no-store").result(signed.toByteArray());
      return;
    }
    Version version = Version.parseFrom(record);
    if (name.equals("chain")) {
      long first = parseNumber(Objects.requireNonNullElse(context.queryParam("first"), "0"));
      ChainRequest.Builder request =
          ChainRequest.newBuilder().setFirst(first).setLast(version.getNumber());
      context.result(source.getChain(request.build()).toByteArray());
      return;
    }
    BlobRef file =
        Artifact.findByPathName(name)
            .flatMap(artifact -> artifact.findBlob(version))
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.NOT_FOUND,
                        "version " + version.getNumber() + " has no file \"" + name + "\""));
    context.res().setContentLengthLong(file.getSize());
    source.copyArtifact(file, context.res().getOutputStream());
  }

  private SignedVersion readVersion(Context context) throws InterruptedException {
    String version = context.pathParam("version");
    if (version.equals(LATEST)) {
      context.header(Header.CACHE_CONTROL, "no-store");
      return source.getVersion(OptionalLong.empty());
    }
    SignedVersion signed = source.getVersion(OptionalLong.of(parseNumber(version)));
    context.header(Header.CACHE_CONTROL, "max-age=31536000, immutable");
    return signed;
  }

  private static long parseNumber(String version) {
    if (!version.matches("[0-9]{1,18}")) {
      throw new RefusedException(Reason.MALFORMED, "version must be a number or \"latest\"");
    }
    return Long.parseLong(version);
  }

  private void sendRoster(Context context) {
    context
        .header(Header.CACHE_CONTROL, "no-store")
        .contentType(ContentType.APPLICATION_OCTET_STREAM)
        .result(node.getRoster().toBytes().toByteArray());
  }

  private static void sendRefusal(RefusedException refusal, Context context) {
    if (context.res().isCommitted()) {
      // Part of a file was sent. The client sees fewer bytes than Content-Length.
      return;
    }
    HttpStatus status =
        switch (refusal.getReason()) {
          case MALFORMED -> HttpStatus.BAD_REQUEST;
          case UNAUTHORIZED -> HttpStatus.UNAUTHORIZED;
          case NOT_FOUND -> HttpStatus.NOT_FOUND;
          default -> HttpStatus.SERVICE_UNAVAILABLE;
        };
    context.res().resetBuffer();
    context.res().setContentLengthLong(-1);
    context
        .status(status)
        .header(Header.CACHE_CONTROL, "no-store")
        .contentType(ContentType.APPLICATION_JSON)
        .result(
            JsonMapper.shared()
                .createObjectNode()
                .put("reason", refusal.getReason().name())
                .put("detail", refusal.getRefusal().getDetail())
                .toString());
  }
}
