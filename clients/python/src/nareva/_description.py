"""Builds the read API's JSON description from a verified record and manifest."""

import hashlib
from typing import Any

from nareva._messages import parse_message

_ARTIFACT_NAMES = [
    "weights",
    "optimizer_state",
    "aggregate",
    "key_sum",
    "manifest",
    "approvals",
    "roster",
]
FIRST_TASK = "main"
_ORIGIN_NAMES = {0: "round", 1: "supplied", 2: "republished", 3: "restored"}


def compute_hash(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def describe_record(record: Any, record_hash: str) -> dict[str, Any]:
    # A record's own fields count the versions of all tasks.
    has_task = record.HasField("task")
    numbers = record.task if has_task else record
    version = record.task.version if has_task else record.number
    origin = "initial" if version == 0 else _ORIGIN_NAMES.get(record.origin, "unknown")
    blobs = {name: getattr(record, name) for name in _ARTIFACT_NAMES}
    description = {
        "version": version,
        "round": record.round,
        "hash": record_hash,
        "previous_hash": record.previous_hash.hex(),
        "site_count": record.site_count,
        "origin": origin,
        "artifacts": {
            name: {"sha256": blob.hash.hex(), "size": blob.size}
            for name, blob in blobs.items()
            if blob.hash
        },
    }
    if has_task:
        description |= {"task": record.task.id or FIRST_TASK, "record": record.number}
    if origin in ("supplied", "republished"):
        description["operator"] = record.operator_id
    if origin in ("republished", "restored"):
        description["republished_version"] = numbers.republished_version
    if origin == "restored":
        description["lost_versions"] = list(record.lost_versions)
    if record.approved_version:
        description["approved_version"] = numbers.approved_version
    if record.risk_calibration:
        description["risk_calibration"] = record.risk_calibration
    if not record.manifest.hash:
        description["contributions"] = []
    return description


def describe_manifest(content: bytes) -> dict[str, Any]:
    manifest = parse_message("Manifest", content)
    spec = parse_message("Spec", manifest.spec)
    return {
        "contributions": [
            _describe_contribution(region.region_id, signed.body)
            for region in manifest.regions
            for signed in region.headers
        ],
        "privacy": {
            "dimension": spec.dimension,
            "floor": spec.floor,
            "sigma": spec.sigma,
            "quantization_step": spec.quantization_step,
            "modulus": spec.modulus,
            "spec_sha256": compute_hash(manifest.spec),
        },
    }


def _describe_contribution(region_id: str, content: bytes) -> dict[str, Any]:
    header = parse_message("Header", content)
    return {
        "site": header.site_id,
        "region": region_id,
        "header_sha256": compute_hash(content),
        "payload_sha256": header.payload.hash.hex(),
        "cost": header.cost,
        "total_spent": header.total_spent,
    }
