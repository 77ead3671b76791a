"""Plants one bug at a time in a passing history, and requires check_history.py to report it.

Usage: python3 plant_bugs.py HISTORY.jsonl
"""

import base64
import sys
from collections.abc import Callable
from pathlib import Path

from check_history import (
    History,
    list_findings,
    list_headers,
    list_specs,
    list_versions,
    read_history,
)


def remove_masks(history: History) -> None:
    for sample in history["PayloadSampled"]:
        sample["bytes"] = base64.b64encode(bytes(384)).decode()
    for release in history["ReleaseDrawn"]:
        release["prefix"] = [0] * 64


def repeat_first_read(history: History) -> None:
    first, last = history["LatestRead"][0], history["LatestRead"][-1]
    last.update(version=first["version"], hash=first["hash"])


def remove_listed_header(history: History) -> None:
    next(iter(list_versions(history)[0]["headers_by_region"].values())).pop()


def reduce_noise(history: History) -> None:
    for release in history["ReleaseDrawn"]:
        release["prefix"] = [round(0.85 * value) for value in release["prefix"]]


def restart_upload(history: History) -> None:
    upload = history["UploadStarted"][0]
    history["all"] += [upload | {"type": "UploadInterrupted", "end_offset": 3 << 20}, upload]


BUGS: dict[str, Callable[[History], object]] = {
    "does not follow": lambda h: list_versions(h)[1].update(previous_hash=""),
    "two hashes": lambda h: h["LatestRead"][-1].update(hash=""),
    "minority of disks": lambda h: h["DisksScanned"].clear(),
    "not the sum": lambda h: list_versions(h)[0].update(fingerprint=1),
    "under 8 sites": lambda h: h["SummaryOffered"][0].update(headers=[]),
    "two manifests": lambda h: h["ApprovalRequested"][0].update(manifest_hash=""),
    "under 5 approvals": lambda h: h["ShareSumSent"][0].update(approval_count=4),
    "no uniform mask": remove_masks,
    "before its ledger": lambda h: h["OfferSent"][0].update(in_ledger=False),
    "understates": lambda h: [each["header"].update(total_spent=1) for each in h["OfferSent"]],
    "more than its cap": lambda h: [each.update(epsilon=0.1) for each in h["SiteStarted"]],
    "drew again": lambda h: h["all"].extend(h["ReleaseDrawn"]),
    "later one was read": repeat_first_read,
    "later one was in use": repeat_first_read,
    "omits 1 receipts": remove_listed_header,
    "another round": lambda h: list_headers(list_versions(h)[0])[0].update(round=0),
    "two lists": lambda h: h["SummaryOffered"].append(h["SummaryOffered"][0] | {"headers": []}),
    "two specs": lambda h: h["SpecReceived"][0]["spec"].update(hash=""),
    "reused a mask": remove_masks,
    "inadmissible step": lambda h: list_specs(h)[0].update(quantization_step=2),
    "can overflow": lambda h: list_specs(h)[0].update(quantization_step=1),
    "expected variance": reduce_noise,
    "same values": lambda h: h["ReleaseDrawn"][0].update(prefix=h["ReleaseDrawn"][1]["prefix"]),
    "without a reservation": lambda h: h["all"].insert(0, h["UploadStarted"][0]),
    "lacks a receipt": lambda h: h["SummaryOffered"][0].update(headers=[]),
    "resent": restart_upload,
    "no ReceiptReceived": lambda h: h["ReceiptReceived"].clear(),
}


def check_detection(path: Path, expected: str) -> bool:
    history = read_history(path)
    BUGS[expected](history)
    is_detected = any(expected in finding for finding in list_findings(history))
    print(f"{expected}: {'detected' if is_detected else 'NOT DETECTED'}")
    return is_detected


if __name__ == "__main__":
    results = [check_detection(Path(sys.argv[1]), expected) for expected in BUGS]
    sys.exit(0 if all(results) else 1)
