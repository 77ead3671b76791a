package org.nareva.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.SafetensorsHeader;
import org.nareva.tensors.TensorLayout.Tensor;

class SafetensorsTest {
  private static final byte[] MIXED_FILE =
      createFile(
          """
          {"__metadata__":{"format":"pt"},
           "d":{"dtype":"F64","shape":[],"data_offsets":[0,8]},
           "count":{"dtype":"I32","shape":[1],"data_offsets":[8,12]},
           "c":{"dtype":"F32","shape":[1],"data_offsets":[12,16]},
           "empty":{"dtype":"F32","shape":[0,3],"data_offsets":[12,12]},
           "b":{"dtype":"BF16","shape":[1],"data_offsets":[16,18]},
           "a":{"dtype":"F16","shape":[2,1],"data_offsets":[18,22]}}""",
          HexFormat.of()
              .parseHex("0000000000001040" + "f9ffffff" + "0000003f" + "40c0" + "003c00c0"));

  @Test
  void flattensFloatTensorsInNameOrder() throws IOException {
    FloatTensors tensors = readFloats(MIXED_FILE);
    assertThat(tensors.values()).containsExactly(1, -2, -3, 0.5f, 4);
    assertThat(tensors.layout().tensors()).hasSize(5).startsWith(new Tensor("a", List.of(2, 1)));
    assertThat(tensors.metadata()).isEqualTo(Map.of("format", "pt"));
  }

  @Test
  void readsIntTensorByName() throws IOException {
    assertThat(readInts(MIXED_FILE, "count")).containsExactly(-7);
    assertThatThrownBy(() -> readInts(MIXED_FILE, "c")).hasMessageContaining("no I32 tensor");
  }

  @Test
  void writesAlignedLittleEndianFile() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ModelFile.write(output, new float[] {0.5f});
    String header = "{'weights':{'dtype':'F32','shape':[1],'data_offsets':[0,4]}}    ";
    assertThat(output.toByteArray()).isEqualTo(createFile(header, new byte[] {0, 0, 0, 0x3f}));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16_384, 16_385, 100_000})
  void roundTripsAcrossChunks(int length) throws IOException {
    int[] ints = new Random(length).ints(length).toArray();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Safetensors.writeInts(output, "sum", ints);
    assertThat(readInts(output.toByteArray(), "sum")).isEqualTo(ints);

    float[] floats = new float[length];
    for (int i = 0; i < length; i++) {
      floats[i] = (float) ints[i];
    }
    output.reset();
    ModelFile.write(output, floats);
    assertThat(readFloats(output.toByteArray()).values()).isEqualTo(floats);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [] | not a JSON object
          {} {} | not JSON
          {'a':[[[[[[[[[[]]]]]]]]]]} | not JSON
          {'a':{},'a':{}} | not JSON
          {} | describes 0 data bytes
          {'a':{'dtype':'X','shape':[1],'data_offsets':[0,4]}} | unsupported dtype
          {'a':{'dtype':'F32','shape':[-1],'data_offsets':[0,4]}} | invalid shape
          {'a':{'dtype':'F32','shape':[1.5],'data_offsets':[0,4]}} | invalid shape
          {'a':{'dtype':'F32','shape':[65536,65536],'data_offsets':[0,0]}} | oversized shape
          {'a':{'dtype':'F32','shape':[2],'data_offsets':[0,4]}} | do not match
          {'a':{'dtype':'F32','shape':[1],'data_offsets':[4]}} | 2 data_offsets
          {'a':{'dtype':'F16','shape':[1],'data_offsets':[2,4]}} | follows a gap
          {'a':{'dtype':'F32','shape':[1000000000],'data_offsets':[0,4000000000]}} | file has 4
          {'__metadata__':{'k':1},'a':{'dtype':'F32','shape':[],'data_offsets':[0,4]}} | not a string
          """)
  void rejectsInvalidHeader(String header, String expectedMessage) {
    assertThatThrownBy(() -> readFloats(createFile(header, new byte[4])))
        .isInstanceOf(InvalidTensorFileException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsOversizedHeader() {
    byte[] file = createFile("{}" + " ".repeat(SafetensorsHeader.MAX_HEADER_SIZE), new byte[0]);
    assertThatThrownBy(() -> readFloats(file)).hasMessageContaining("header size");
  }

  @Test
  void rejectsEveryTruncation() {
    for (int length = 0; length < MIXED_FILE.length; length++) {
      byte[] prefix = Arrays.copyOf(MIXED_FILE, length);
      assertThatThrownBy(() -> readFloats(prefix)).isInstanceOf(InvalidTensorFileException.class);
    }
  }

  @Test
  void fuzzedFilesAreReadOrRejectedWithTypedError() throws IOException {
    Random random = new Random(1);
    byte[] tokens = "0123456789-.,:[]{}\"e \0".getBytes(UTF_8);
    int rejectedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] file = MIXED_FILE.clone();
      for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
        file[random.nextInt(file.length)] =
            random.nextBoolean() ? tokens[random.nextInt(tokens.length)] : (byte) random.nextInt();
      }
      try {
        assertThat(readFloats(file).values().length).isLessThan(file.length);
      } catch (InvalidTensorFileException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(10_000, 19_999);
  }

  private static FloatTensors readFloats(byte[] file) throws IOException {
    return Safetensors.readFloats(new ByteArrayInputStream(file), file.length);
  }

  private static int[] readInts(byte[] file, String name) throws IOException {
    return Safetensors.readInts(new ByteArrayInputStream(file), file.length, name);
  }

  private static byte[] createFile(String header, byte[] data) {
    byte[] json = header.replace('\'', '"').getBytes(UTF_8);
    return ByteBuffer.allocate(Long.BYTES + json.length + data.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(json.length)
        .put(json)
        .put(data)
        .array();
  }
}
