package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.serving.CachedFiles;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RegionalRecords;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;

/**
 * Answers reads of saved versions at a region. What it lacks, and the latest, come from the
 * national tier.
 */
public final class RegionalVersions implements VersionSource {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final GroupClient national;

  /** The region may not know yet that this version is served. */
  private volatile SignedVersion lastLatest = SignedVersion.getDefaultInstance();

  public RegionalVersions(LocalReplica replica, GroupClient national) {
    this.replica = replica;
    this.national = national;
  }

  @Override
  public List<ByteString> listFinalRecords() {
    return RegionalRecords.listFinalRecords(replica.getState());
  }

  @Override
  public Optional<ByteString> findRecord(long number) {
    List<ByteString> records = RegionalRecords.listFinalRecords(replica.getState());
    return number < records.size()
        ? Optional.of(records.get((int) number))
        : findLastLatest(number).map(SignedVersion::getRecord);
  }

  @Override
  public VersionChain getChain(ChainRequest request) throws InterruptedException {
    List<ByteString> records = Chains.listRecords(replica.getState().getCopies());
    if (request.getLast() >= 0
        && findRecord(request.getLast())
            .filter(last -> RecordChains.containsRecord(records, last))
            .isPresent()) {
      return RecordChains.createExcerpt(records, request);
    }
    try {
      return national.getVersionChain(request, READ_TIMEOUT);
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not send the records");
    }
  }

  @Override
  public SignedVersion getVersion(OptionalLong number) throws InterruptedException {
    Optional<SignedVersion> local =
        number.isPresent() ? findSignedVersion(number.getAsLong()) : Optional.empty();
    if (local.isPresent()) {
      return local.get();
    }
    try {
      SignedVersion version = national.getSignedVersion(number, READ_TIMEOUT);
      if (number.isEmpty()) {
        lastLatest = version;
      }
      return version;
    } catch (UnavailableException e) {
      throw new RefusedException(Reason.BUSY, "the national tier did not confirm the read");
    }
  }

  private Optional<SignedVersion> findSignedVersion(long number) {
    Optional<SignedVersion> stored =
        RegionalRecords.findSignedVersion(replica.getState(), number)
            .or(() -> findLastLatest(number));
    try {
      stored.ifPresent(version -> VersionSignatures.verify(version, replica.getRoster()));
      return stored;
    } catch (RefusedException _) {
      return Optional.empty(); // The national keys have been replaced.
    }
  }

  private Optional<SignedVersion> findLastLatest(long number) {
    return Optional.of(lastLatest)
        .filter(
            version ->
                version.getSignaturesCount() > 0
                    && Versions.parse(version.getRecord()).getNumber() == number);
  }

  public FileSource openFileSource() throws IOException {
    return new CachedFiles(
        replica.config.getDataDirectory().resolve("cache/files"),
        CachedFiles.computeCapacity(replica.getRoster().getSettings().dimension()),
        Integer.MAX_VALUE,
        new RegionalOrigin(replica, national, () -> lastLatest.getRecord()));
  }
}
