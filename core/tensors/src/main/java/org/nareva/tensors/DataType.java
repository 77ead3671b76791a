package org.nareva.tensors;

/** Element types of the safetensors format, by the names that it uses. */
enum DataType {
  BOOL(1),
  U8(1),
  I8(1),
  U16(2),
  I16(2),
  U32(4),
  I32(4),
  U64(8),
  I64(8),
  F16(2),
  BF16(2),
  F32(4),
  F64(8);

  private final int byteCount;

  DataType(int byteCount) {
    this.byteCount = byteCount;
  }

  int getByteCount() {
    return byteCount;
  }

  boolean isFloat() {
    return this == F16 || this == BF16 || this == F32 || this == F64;
  }
}
