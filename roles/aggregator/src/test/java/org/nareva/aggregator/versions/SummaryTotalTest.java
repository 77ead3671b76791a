package org.nareva.aggregator.versions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Packing;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Payloads;
import org.nareva.storage.BlobId;

class SummaryTotalTest {
  private static final int DIMENSION = Segment.LENGTH + 5000;

  @TempDir Path directory;
  private final List<Summary> summaries = new ArrayList<>();
  private final Map<Summary, int[]> residuesBySummary = new HashMap<>();
  private final Map<BlobId, byte[]> contentsById = new HashMap<>();
  private RoundSpec spec;
  private SummaryTotal total;

  @BeforeEach
  void storeSummaries() throws IOException {
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    var federation = FederationFile.createLocal(settings, List.of(8), 1, 1);
    spec =
        RoundSpec.createForWarmUp(
            Provisioner.create(federation, directory.resolve("nodes")).loadOperator().getRoster(),
            DIMENSION);
    Packing packing = spec.createPacking(PayloadKind.SUMMARY);
    for (int seed = 0; seed < 5; seed++) {
      int[] residues =
          new Random(seed).ints(spec.getPaddedLength(), 0, spec.getModulus().getValue()).toArray();
      byte[] content = new byte[(int) packing.getPackedSize(residues.length)];
      packing.pack(residues, 0, residues.length, ByteBuffer.wrap(content));
      BlobId id = BlobId.compute(content);
      contentsById.put(id, content);
      Files.write(getFile(id), content);
      summaries.add(Summary.newBuilder().setPayload(Blobs.toRef(id)).build());
      residuesBySummary.put(summaries.getLast(), residues);
    }
    total = new SummaryTotal(createPayloads(), directory.resolve("scratch"));
  }

  @Test
  void readsOnlyTheSummariesThatThePartialSumLacks() throws IOException {
    total.addSummaries(spec, summaries.subList(0, 2));
    total.addSummaries(spec, summaries.subList(0, 4));
    for (Summary added : summaries.subList(0, 4)) {
      Files.delete(getFile(Blobs.toId(added.getPayload())));
    }

    assertThat(countReads(summaries)).isEqualTo(1);
  }

  @Test
  void omitsAnAddedSummaryThatTheManifestDoesNotList() throws IOException {
    total.addSummaries(spec, summaries.subList(0, 3));

    assertThat(countReads(summaries.subList(1, 5))).isEqualTo(1);
  }

  @Test
  void repairsASummaryThatWasDamagedBeforeItsAddition() throws IOException {
    BlobId id = Blobs.toId(summaries.getFirst().getPayload());
    Files.write(getFile(id), new byte[(int) id.size()]);
    total.addSummaries(spec, summaries.subList(0, 2));

    assertThat(countReads(summaries)).isEqualTo(2);
  }

  /** Returns how often the total was read until it was right. */
  private int countReads(List<Summary> listed) throws IOException {
    int[] expected = new int[spec.getPaddedLength()];
    for (Summary summary : listed) {
      Vectors.add(
          spec.getModulus(), expected, 0, residuesBySummary.get(summary), 0, expected.length);
    }
    int[] readCount = {0};
    return total.readTotal(
        spec,
        listed,
        sum -> {
          readCount[0]++;
          if (!Arrays.equals(sum.toArray(), expected)) {
            throw new RefusedException(Reason.INTEGRITY_FAILURE, "the total is wrong");
          }
          return readCount[0];
        });
  }

  /** As the real store, it notices damage only in {@code getVerified}. */
  private Payloads createPayloads() {
    return (Payloads)
        Proxy.newProxyInstance(
            Payloads.class.getClassLoader(),
            new Class<?>[] {Payloads.class},
            (_, method, arguments) -> {
              var id = (BlobId) arguments[0];
              return method.getName().equals("getVerified")
                  ? Files.write(getFile(id), contentsById.get(id))
                  : getFile(id);
            });
  }

  private Path getFile(BlobId id) {
    return directory.resolve(id.toFileName());
  }
}
