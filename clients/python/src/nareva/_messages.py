"""The fields of protocol/src/main/protobuf that the reader uses, as protobuf message classes."""

from typing import Any

from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.message import DecodeError

_Field = descriptor_pb2.FieldDescriptorProto

FIELDS_BY_MESSAGE = {
    "Signed": ["bytes body = 1", "bytes signature = 2"],
    "BlobRef": ["bytes hash = 1", "int64 size = 2"],
    "RosterMember": ["string id = 1", "string role = 2", "bytes signing_key = 8"],
    "RosterCertificate": ["map<string, bytes> signatures = 1"],
    "RosterDocument": [
        "string federation = 2",
        "int64 version = 3",
        "repeated RosterMember members = 5",
        "repeated Signed root_key_rotations = 150",
    ],
    "RootKeyRotation": ["bytes previous_public_key = 1", "bytes next_public_key = 2"],
    "ReplicaSignature": ["string replica_id = 1", "bytes signature = 2"],
    "SignedVersion": [
        "bytes record = 1",
        "repeated ReplicaSignature signatures = 2",
        "int64 roster_version = 3",
    ],
    "VersionChain": ["repeated bytes records = 1"],
    "Version": [
        "int32 format_version = 1",
        "string federation = 2",
        "int64 number = 3",
        "int64 round = 4",
        "bytes previous_hash = 5",
        "BlobRef weights = 6",
        "BlobRef optimizer_state = 7",
        "BlobRef aggregate = 8",
        "BlobRef key_sum = 9",
        "BlobRef manifest = 10",
        "BlobRef approvals = 11",
        "int32 site_count = 12",
        "int32 origin = 13",
        "int64 republished_version = 14",
        "string operator_id = 15",
        "BlobRef roster = 17",
        "repeated int64 lost_versions = 20",
        "string risk_calibration = 35",
        "int64 approved_version = 170",
        "TaskPosition task = 600",
    ],
    "TaskPosition": [
        "string id = 1",
        "int64 version = 2",
        "int64 republished_version = 4",
        "int64 approved_version = 5",
    ],
    "Spec": [
        "int32 dimension = 6",
        "int32 floor = 8",
        "int32 sigma = 9",
        "int32 modulus = 10",
        "int32 quantization_step = 12",
    ],
    "Header": [
        "string site_id = 2",
        "BlobRef payload = 4",
        "int64 cost = 6",
        "int64 total_spent = 7",
    ],
    "ManifestRegion": ["string region_id = 1", "repeated Signed headers = 2"],
    "Manifest": ["bytes spec = 1", "repeated ManifestRegion regions = 2"],
}


class InvalidAnswerError(Exception):
    """One endpoint's answer is malformed, or has a wrong hash or signature."""


def _create_message_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="nareva_reader.proto", syntax="proto3")
    for message_name, declarations in FIELDS_BY_MESSAGE.items():
        message = file.message_type.add(name=message_name)
        for declaration in declarations:
            *labels, type_name, name, _, number = declaration.split()
            field = message.field.add(name=name, number=int(number))
            field.label = _Field.LABEL_REPEATED if labels else _Field.LABEL_OPTIONAL
            if labels == ["map<string,"]:
                entry = message.nested_type.add(name=f"{name.title()}Entry")
                entry.options.map_entry = True
                entry.field.add(name="key", number=1, type=_Field.TYPE_STRING)
                entry.field.add(name="value", number=2, type=_Field.TYPE_BYTES)
                field.type, field.type_name = _Field.TYPE_MESSAGE, f".{message_name}.{entry.name}"
            elif type_name in FIELDS_BY_MESSAGE:
                field.type, field.type_name = _Field.TYPE_MESSAGE, f".{type_name}"
            else:
                field.type = _Field.Type.Value(f"TYPE_{type_name.upper()}")
    return message_factory.GetMessages([file])


MESSAGE_CLASSES = _create_message_classes()


def parse_message(message_name: str, content: bytes) -> Any:
    try:
        return MESSAGE_CLASSES[message_name].FromString(content)
    except DecodeError as error:
        raise InvalidAnswerError(f"the answer is not a {message_name} message") from error
