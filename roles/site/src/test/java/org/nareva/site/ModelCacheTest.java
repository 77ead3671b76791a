package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.Upstream;
import org.nareva.documents.DeltaFile;
import org.nareva.documents.HashedFile;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.DeltaHeader;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.DeltaCode;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;

@SuppressWarnings("NullAway.Init")
class ModelCacheTest {
  private static final int DIMENSION = DeltaCode.BLOCK_LENGTH;
  private static final ModelDescription DESCRIPTION =
      new ModelDescription("test", ModelDescription.Privacy.PUBLIC, null);

  private final Map<BlobRef, byte[]> files = new HashMap<>();
  private final List<Version> versions = new ArrayList<>();
  private final List<BlobRef> downloads = new ArrayList<>();
  private final Random random = new Random(1);
  private final float[] weights = new float[DIMENSION];
  @TempDir Path directory;
  private ModelCache cache;

  @BeforeEach
  void createVersions() throws IOException {
    cache = new ModelCache(directory);
    versions.add(Version.newBuilder().setWeights(putWeights()).build());
    while (versions.size() < 20) {
      appendVersion();
    }
  }

  @Test
  void siteThatMissedAFewRoundsTakesOnlyDeltasAfterARestart() throws Exception {
    fetchVersion(2);
    cache = new ModelCache(directory);

    assertThat(fetchVersion(3)).containsExactly(getDelta(3));
    assertThat(fetchVersion(6)).containsExactly(getDelta(6), getDelta(5), getDelta(4));
    assertThat(fetchVersion(6)).isEmpty();
    try (Stream<Path> stored = Files.list(directory.resolve("models"))) {
      assertThat(stored).hasSize(2);
    }
  }

  @Test
  void siteThatMissedManyRoundsTakesOnlyTheWeights() throws Exception {
    fetchVersion(1);

    assertThat(fetchVersion(19)).containsExactly(getWeights(19));
  }

  @Test
  void damagedWeightsAreReplaced() throws Exception {
    fetchVersion(1);
    byte[] content = Files.readAllBytes(cache.getPath(getWeights(1)));
    content[content.length - 1] ^= 1;
    Files.write(cache.getPath(getWeights(1)), content);

    assertThat(fetchVersion(2)).containsExactly(getDelta(2), getWeights(2));
  }

  @Test
  void lostDeltaFallsBackToTheWeights() throws Exception {
    fetchVersion(1);
    files.remove(getDelta(2));

    assertThat(fetchVersion(3)).containsExactly(getDelta(3), getDelta(2), getWeights(3));
  }

  @Test
  void weightsOfAnotherRunAreReplaced() throws Exception {
    fetchVersion(19);
    weights[0]++;
    versions.add(Version.newBuilder().setNumber(20).setWeights(putWeights()).build());
    appendVersion();

    assertThat(fetchVersion(21)).containsExactly(getDelta(21), getWeights(21));
  }

  @Test
  void interruptedDownloadOfEarlierWeightsIsCompleted() throws Exception {
    assertThatThrownBy(
            () ->
                cache.fetchModel(
                    versions.get(1),
                    getWeights(1),
                    (blob, _, sink) -> {
                      sink.accept(
                          ByteBuffer.wrap(
                              Objects.requireNonNull(files.get(blob)), 0, 3 * DIMENSION));
                      throw new InterruptedException();
                    }))
        .isInstanceOf(InterruptedException.class);

    assertThat(fetchVersion(2)).containsExactly(getDelta(2), getWeights(1));
  }

  @Test
  void roundUsesPrefetchedWeightsUnlessTheyChanged() throws Exception {
    fetchVersion(1);
    cache.prefetchModel(versions.get(2), getWeights(2), this::download);
    assertThat(fetchVersion(2)).isEmpty();

    cache.prefetchModel(versions.get(3), getWeights(3), this::download);
    Files.write(cache.getPath(getWeights(3)), new byte[1]);
    assertThat(fetchVersion(3)).contains(getWeights(3));
  }

  @Test
  void ownCopyOfTheInitialModelSavesItsDownloadUnlessItDiffers() throws Exception {
    Path initialFile = Files.write(directory.resolve("initial"), files.get(getWeights(0)));
    cache.seedWeights(initialFile, DESCRIPTION);
    assertThat(fetchVersion(1)).containsExactly(getDelta(1));

    cache = new ModelCache(directory.resolve("other"));
    cache.seedWeights(Files.write(initialFile, files.get(getWeights(5))), DESCRIPTION);
    assertThat(fetchVersion(0)).containsExactly(getWeights(0));
  }

  /** Returns the downloaded files. */
  private List<BlobRef> fetchVersion(int number) throws IOException, InterruptedException {
    downloads.clear();
    cache.fetchModel(versions.get(number), getWeights(number), this::download);
    assertThat(cache.getPath(getWeights(number))).hasBinaryContent(files.get(getWeights(number)));
    return downloads;
  }

  private void download(BlobRef blob, long offset, Upstream.Sink sink) throws IOException {
    downloads.add(blob);
    byte[] content = files.get(blob);
    if (content == null) {
      throw new RefusedException(Reason.NOT_FOUND, "the file is lost");
    }
    sink.accept(ByteBuffer.wrap(content).position((int) offset));
  }

  private void appendVersion() throws IOException {
    float[] update = new float[DIMENSION];
    for (int index = 0; index < DIMENSION; index++) {
      update[index] = (float) random.nextGaussian();
    }
    ByteBuffer code = DeltaCode.allocateCode(DeltaCode.MAX_BLOCK_SIZE);
    new DeltaCode()
        .encodeBlock(
            update, weights, 0, DIMENSION, ByteBuffer.allocate(DeltaCode.FEEDBACK_SIZE), code);
    DeltaHeader header =
        DeltaHeader.newBuilder()
            .setBaseWeights(versions.getLast().getWeights())
            .setBaseDelta(versions.getLast().getDelta())
            .setSafetensorsHeader(
                ByteString.copyFrom(Safetensors.createFloatHeader(createTensors())))
            .build();
    Path file = directory.resolve("delta-" + versions.size());
    try (var output = new HashedFile(file)) {
      DeltaFile.appendFrame(output, header.toByteArray());
      DeltaFile.appendFrame(output, ByteString.copyFrom(code.flip()).toByteArray());
    }
    versions.add(
        Version.newBuilder()
            .setNumber(versions.size())
            .setFederation("test")
            .setWeights(putWeights())
            .setDelta(putFile(Files.readAllBytes(file)))
            .build());
  }

  private BlobRef putWeights() throws IOException {
    var output = new ByteArrayOutputStream();
    Safetensors.writeFloats(output, createTensors());
    return putFile(output.toByteArray());
  }

  private FloatTensors createTensors() {
    return DESCRIPTION.attachTo(ModelFile.createTensors(weights));
  }

  private BlobRef putFile(byte[] content) {
    BlobRef blob =
        BlobRef.newBuilder().setHash(Hashes.compute(content)).setSize(content.length).build();
    files.put(blob, content);
    return blob;
  }

  private BlobRef getWeights(int number) {
    return versions.get(number).getWeights();
  }

  private BlobRef getDelta(int number) {
    return versions.get(number).getDelta();
  }
}
