"""Own trainer: adds 1 to the coordinate whose index encodes (round, site)."""

import os
import struct

SLOT_COUNT, ROUND_WINDOW = int(os.environ["SLOT_COUNT"]), int(os.environ["ROUND_WINDOW"])
slot = os.environ["SITES"].split(",").index(os.environ["NAREVA_SITE"])
with open(os.environ["NAREVA_MODEL"], "rb") as file:
    model = bytearray(file.read())
header_size = struct.unpack_from("<Q", model)[0]
if os.environ["NAREVA_UNIT"] == "patient":  # The output is the sum of the patients' updates.
    size = len(model) - 8 - header_size
    header = b'{"__metadata__":{"patient_sum":"true"},"w":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}' % (
        size // 4,
        size,
    )
    header_size, model = (
        len(header),
        bytearray(struct.pack("<Q", len(header)) + header + bytes(size)),
    )
offset = 8 + header_size + 4 * (int(os.environ["NAREVA_ROUND"]) % ROUND_WINDOW * SLOT_COUNT + slot)
struct.pack_into("<f", model, offset, struct.unpack_from("<f", model, offset)[0] + 1)
with open(os.environ["NAREVA_OUTPUT"], "wb") as file:
    file.write(model)
