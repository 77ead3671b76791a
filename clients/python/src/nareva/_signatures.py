"""Verification of a roster and its certificate, and of the signatures on a record."""

import hashlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from nareva._messages import InvalidAnswerError, parse_message

_ROSTER_DOMAIN = b"nareva.roster.v1"
_ROTATION_DOMAIN = b"nareva.root-key-rotation.v1"
_CERTIFICATE_DOMAIN = b"nareva.roster-certificate.v1"
_VERSION_DOMAIN = b"nareva.version.v2"
_KEY_THRESHOLD = 5
_MAX_FORMAT_VERSION = 2


@dataclass(frozen=True)
class Roster:
    """The part of a verified roster that a reader needs."""

    federation: str
    version: int
    national_keys: Mapping[str, bytes]
    holder_keys: Mapping[str, bytes]
    root_keys: list[bytes]
    body_hash: bytes
    content: bytes


def verify_roster(content: bytes, root_public_key: bytes) -> Roster:
    signed = parse_message("Signed", content)
    document = parse_message("RosterDocument", signed.body)
    root_keys = _verify_rotations(document.root_key_rotations) or [root_public_key]
    is_signed = _is_signed(root_keys[-1], _ROSTER_DOMAIN, signed.body, signed.signature)
    if not is_signed or root_public_key not in root_keys:
        raise InvalidAnswerError("the roster is not signed by root_public_key")
    return Roster(
        federation=document.federation,
        version=document.version,
        national_keys=_select_keys(document.members, "NATIONAL"),
        holder_keys=_select_keys(document.members, "KEY_HOLDER"),
        root_keys=root_keys,
        body_hash=hashlib.sha256(signed.body).digest(),
        content=content,
    )


def verify_certificate(content: bytes, roster: Roster) -> None:
    """Require the proof that roster is published. The root's signature also fits a draft."""
    signatures = parse_message("RosterCertificate", content).signatures
    signer_count = sum(
        _is_signed(key, _CERTIFICATE_DOMAIN, roster.body_hash, signatures.get(holder_id, b""))
        for holder_id, key in roster.holder_keys.items()
    )
    if signer_count < _KEY_THRESHOLD:
        raise InvalidAnswerError(
            f"roster {roster.version} has valid signatures of {signer_count} key holders; "
            f"{_KEY_THRESHOLD} are required"
        )


def _select_keys(members: Iterable[Any], role: str) -> dict[str, bytes]:
    return {each.id: each.signing_key for each in members if each.role == role}


def _verify_rotations(documents: Iterable[Any]) -> list[bytes]:
    """Return the root keys, oldest first, each of which signed its successor."""
    keys: list[bytes] = []
    for document in documents:
        rotation = parse_message("RootKeyRotation", document.body)
        keys = keys or [rotation.previous_public_key]
        if not _is_signed(keys[-1], _ROTATION_DOMAIN, document.body, document.signature):
            raise InvalidAnswerError("a root key rotation is not signed by the previous key")
        keys.append(rotation.next_public_key)
    return keys


def verify_record(signed_version: Any, roster: Roster) -> Any:
    """Return the Version message if a majority of roster's national replicas signed it."""
    record = parse_message("Version", signed_version.record)
    signatures = {each.replica_id: each.signature for each in signed_version.signatures}
    signer_count = sum(
        _is_signed(key, _VERSION_DOMAIN, signed_version.record, signatures.get(replica_id, b""))
        for replica_id, key in roster.national_keys.items()
    )
    quorum_size = len(roster.national_keys) // 2 + 1
    if signer_count < quorum_size:
        raise InvalidAnswerError(
            f"version {record.number} has valid signatures of {signer_count} national replicas "
            f"of roster {roster.version}; {quorum_size} are required"
        )
    if record.federation != roster.federation:
        raise InvalidAnswerError(f"version {record.number} belongs to another federation")
    if not 1 <= record.format_version <= _MAX_FORMAT_VERSION:
        raise InvalidAnswerError(
            f"version {record.number} has format_version {record.format_version}; upgrade nareva"
        )
    return record


def _is_signed(public_key: bytes, domain: bytes, body: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, domain + b"\0" + body)
    except (InvalidSignature, ValueError):
        return False
    return True
