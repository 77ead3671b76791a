"""Verifies a signed record as docs/design/signatures.md describes, with Ed25519 from RFC 8032."""

import collections
import functools
import hashlib

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME


def parse_message(content):
    """Returns the values of a protobuf message by field number."""
    fields, offset = collections.defaultdict(list), 0

    def read_varint():
        nonlocal offset
        offset += 1
        byte = content[offset - 1]
        return byte if byte < 128 else byte - 128 + (read_varint() << 7)

    while offset < len(content):
        number, wire_type = divmod(read_varint(), 8)
        size = {1: 8, 5: 4}.get(wire_type) or read_varint()
        fields[number].append(content[offset : offset + size] if wire_type else size)
        offset += size if wire_type else 0
    return fields


def decode_point(encoded):
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME)
    x = pow(square, (PRIME + 3) // 8, PRIME)
    x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME if (x * x - square) % PRIME else x
    x = x if x % 2 == sign else PRIME - x
    return x, y, 1, x * y % PRIME


def add_points(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
    c, d = 2 * p[3] * q[3] * CURVE_D % PRIME, 2 * p[2] * q[2]
    return (
        (b - a) * (d - c) % PRIME,
        (d + c) * (b + a) % PRIME,
        (d - c) * (d + c) % PRIME,
        (b - a) * (b + a) % PRIME,
    )


def multiply_point(scalar, point):
    result = 0, 1, 1, 0
    for bit in f"{int.from_bytes(scalar, 'little') % ORDER:b}":
        result = add_points(result, result)
        result = add_points(result, point) if bit == "1" else result
    return result


def verify_signature(key, message, signature):
    digest = hashlib.sha512(signature[:32] + key + message).digest()
    left = multiply_point(signature[32:], decode_point(b"\x58" + b"\x66" * 31))
    right = add_points(decode_point(signature[:32]), multiply_point(digest, decode_point(key)))
    return all((left[index] * right[2] - right[index] * left[2]) % PRIME == 0 for index in (0, 1))


@functools.cache
def verify_signed_record(content_hex, roster_hex):
    """Returns the record's hash, and the number of national replicas with a valid signature on it."""
    members = map(parse_message, parse_message(parse_message(bytes.fromhex(roster_hex))[1][0])[5])
    keys = {member[1][0]: member[8][0] for member in members if member[2] == [b"NATIONAL"]}
    signed = parse_message(bytes.fromhex(content_hex))
    record = b"".join(signed[1])
    signers = {
        entry[1][0]
        for entry in map(parse_message, signed[2])
        if entry[1][0] in keys and verify_signature(keys[entry[1][0]], b"nareva.version.v2\0" + record, entry[2][0])
    }
    return hashlib.sha256(record).hexdigest(), len(signers)
