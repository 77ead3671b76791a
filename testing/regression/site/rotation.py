"""Inverts the public rotation of a patient round's aggregate, without the product's code."""

import hashlib
import math

import numpy
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

SIGN_LABEL = b"nareva/rotation/v1"
SEGMENT_LENGTH = 1 << 20


def generate_signs(start, count):
    key = hashlib.sha256(len(SIGN_LABEL).to_bytes(4, "big") + SIGN_LABEL + bytes(32)).digest()
    cipher = Cipher(algorithms.AES(key), modes.CTR(start.to_bytes(8, "big") + bytes(8)))
    stream = numpy.frombuffer(cipher.encryptor().update(bytes(count // 8)), numpy.uint8)
    return 1.0 - 2.0 * numpy.unpackbits(stream, bitorder="little")


def transform_block(block):
    """Returns the orthonormal Walsh-Hadamard transform."""
    for level in range(len(block).bit_length() - 1):
        pairs = block.reshape(-1, 2, 1 << level)
        block = numpy.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1).ravel()
    return block / math.sqrt(len(block))


def restore_total(aggregate):
    """The last block overlaps its predecessor and is rotated after it, so it is restored first."""
    values = numpy.array(aggregate, float)
    length = min(SEGMENT_LENGTH, 1 << (len(values).bit_length() - 1))
    for start in sorted({*range(0, len(values) - length + 1, length), len(values) - length}, reverse=True):
        values[start : start + length] = transform_block(values[start : start + length]) * generate_signs(start, length)
    return values
