"""Checks P1 to P7 in bench histories, sharing no code with the Java checker.

Usage: python3 check_history.py HISTORY.jsonl...

No rule has an exemption for faults, so an injected fault may explain a finding.
The exit status is 1 if there is any finding.
"""

import base64
import json
import math
import struct
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import Any

Event = dict[str, Any]
History = defaultdict[str, list[Event]]

MAX_RESENT_BYTES = 2 << 20
# Without one of these, some rule would pass vacuously.
REQUIRED_TYPES = (
    "OfferSent",
    "UploadStarted",
    "ReceiptReceived",
    "PayloadSampled",
    "SummaryOffered",
    "ApprovalRequested",
    "ShareSumSent",
    "LatestRead",
    "VersionAudited",
)


def read_history(path: Path) -> History:
    """Returns the events by type, each with its entry's process, sequence and time_millis."""
    entries = [json.loads(line) for line in path.read_text().splitlines()]
    history: History = defaultdict(list)
    for entry in sorted(entries, key=lambda each: (each["process"], each["sequence"])):
        event = entry.pop("event") | entry
        history[event["type"]].append(event)
        history["all"].append(event)
    return history


def list_headers(version: Event) -> list[Event]:
    return [header for headers in version["headers_by_region"].values() for header in headers]


def list_versions(history: History) -> list[Event]:
    versions = {each["version"]: each for each in history["VersionAudited"] if each["version"] > 0}
    return [versions[number] for number in sorted(versions)]


def list_specs(history: History) -> list[Event]:
    specs = [each["spec"] for each in history["SpecReceived"] + list_versions(history)]
    return list({spec["hash"]: spec for spec in specs}.values())


def check_durability(history: History) -> Iterator[str]:
    versions = list_versions(history)
    highest = max((read["version"] for read in history["LatestRead"]), default=0)
    if [each["version"] for each in versions] != list(range(1, max(highest, len(versions)) + 1)):
        yield f"P1: {len(versions)} versions were audited, and the highest read is {highest}"
    for previous, version in pairwise(versions):
        if version["previous_hash"] != previous["hash"] or version["round"] <= previous["round"]:
            yield f"P1: version {version['version']} does not follow its predecessor"
    hashes = {each["version"]: each["hash"] for each in versions}
    for event in history["LatestRead"] + history["VersionAudited"]:
        if hashes.setdefault(event["version"], event["hash"]) != event["hash"]:
            yield f"P1: version {event['version']} has two hashes"
    majority = len(history["Topology"][0]["replicas_by_group"]["national"]) // 2 + 1
    final_scans = {each["version"]: each for each in history["DisksScanned"] if each["at_end"]}
    for number in (each["version"] for each in versions):
        if len(final_scans.get(number, {}).get("holders", [])) < majority:
            yield f"P1: version {number} is on a minority of disks at the end"


def check_aggregates(history: History) -> Iterator[str]:
    newest_draws = {}
    fingerprints: dict[str, int] = {}
    for event in history["all"]:
        if event["type"] == "ReleaseDrawn":
            newest_draws[event["site"], event["round"]] = event["fingerprint"]
        elif event["type"] in ("HeaderRecorded", "OfferSent"):
            draw = newest_draws.get((event["site"], event["round"]), 0)
            fingerprints.setdefault(event["header"]["hash"], draw)
    for version in list_versions(history):
        number, headers = version["version"], list_headers(version)
        if not len({each["site"] for each in headers}) == len(headers) == version["site_count"]:
            yield f"P2: version {number} repeats a site or has a wrong site_count"
        total = sum(fingerprints.get(each["hash"], 0) for each in headers)
        if (total - version["fingerprint"]) % 2**64:
            yield f"P2: version {number} is not the sum of its listed releases"
        if any(each["spec_hash"] != version["spec"]["hash"] for each in headers):
            yield f"P7: version {number} lists a header of another spec"
        if any(each["round"] != version["round"] for each in headers):
            yield f"P7: version {number} lists a header of another round"


def unpack_values(sample: bytes, width: int) -> list[int]:
    """Decodes the first 64 values of a payload, as docs/design/masking.md defines the packing."""
    words = struct.unpack("<96I", sample)
    streams = [sum(word << 32 * i for i, word in enumerate(words[s::16])) for s in range(16)]
    return [streams[n % 16] >> (n // 16 * width) & (1 << width) - 1 for n in range(64)]


def check_lists(history: History) -> Iterator[str]:
    site_lists: dict[tuple[str, int], set[str]] = {}
    for offer in history["SummaryOffered"]:
        sites = {each["site"] for each in offer["headers"]}
        if len(sites) < 8:
            yield f"P3: {offer['region']} offered under 8 sites in round {offer['round']}"
        if site_lists.setdefault((offer["region"], offer["round"]), sites) != sites:
            yield f"P3: {offer['region']} offered two lists in round {offer['round']}"
    for number, count in Counter(spec["round"] for spec in list_specs(history)).items():
        if count > 1:
            yield f"P3: round {number} has two specs"
    manifests = {each["round"]: each["manifest_hash"] for each in list_versions(history)}
    for request in history["ApprovalRequested"]:
        number, counts = request["round"], request["sites_by_region"].values()
        if min(counts) < 8 or sum(counts) < request["floor"]:
            yield f"P3: the manifest of round {number} is too short"
        if manifests.setdefault(number, request["manifest_hash"]) != request["manifest_hash"]:
            yield f"P3: round {number} has two manifests"
    if any(each["approval_count"] < 5 for each in history["ShareSumSent"]):
        yield "P3: a share sum was sent for under 5 approvals"


def check_masks(history: History) -> Iterator[str]:
    owners: dict[tuple[int, ...], tuple[str, int]] = {}
    specs = {spec["round"]: spec for spec in list_specs(history)}
    releases = {(each["site"], each["round"]): each["prefix"] for each in history["ReleaseDrawn"]}
    for sample in history["PayloadSampled"]:
        owner = (sample["child"], sample["round"])
        release = releases.get(owner)
        if release and sample["offset"] == 0:
            spec = specs[sample["round"]]
            modulus, code_count = spec["modulus"], 2 ** spec["upload_bits"] - 1
            codes = unpack_values(base64.b64decode(sample["bytes"]), spec["upload_bits"])
            values = [(code * modulus + code_count // 2) // code_count for code in codes]
            mask = tuple(
                (value - plain) % modulus for value, plain in zip(values, release, strict=True)
            )
            if max(values) >= modulus or len(set(mask)) < 56:
                yield f"P3: {sample['child']} sent no uniform mask in round {sample['round']}"
            if owners.setdefault(mask, owner) != owner:
                yield f"P3: {sample['child']} reused a mask in round {sample['round']}"


def compute_bound_squared(dimension: int) -> Decimal:
    root = Decimal(dimension).sqrt()
    grid = max(4096, math.ceil(2 * root))
    return grid**2 + Decimal(dimension) / 4 + grid + root / 2


def check_quantization(history: History) -> Iterator[str]:
    """Checks the admissible step and the range as defined in docs/design/quantization.md."""
    site_count = len({each["site"] for each in history["SiteStarted"]})
    for spec in list_specs(history):
        sigma, step = spec["sigma"], spec["quantization_step"]
        if step % 2 == 0 or sigma < (8 if step == 1 else 8.5 * step):
            yield f"P4: round {spec['round']} has the inadmissible step {step} at sigma {sigma}"
        signal = site_count * math.sqrt(compute_bound_squared(spec["dimension"]))
        noise = 12 * math.sqrt(site_count * (sigma**2 + (step**2 - 1) / 12))
        if spec["modulus"] <= 2 * (signal + noise) / step:
            yield f"P2: the total of round {spec['round']} can overflow modulus {spec['modulus']}"


def check_noise(history: History) -> Iterator[str]:
    """Pools the observed values of all releases, each divided by its expected deviation.

    By Laurent and Massart's bound, n such Gaussian values have a mean square under
    1 - 2 sqrt(30 / n) with probability at most e^-30.
    """
    scales = {s["round"]: s["sigma"] / s["quantization_step"] for s in list_specs(history)}
    draws = history["ReleaseDrawn"]
    squares = [(value / scales[draw["round"]]) ** 2 for draw in draws for value in draw["prefix"]]
    if sum(squares) < len(squares) - 2 * math.sqrt(30 * len(squares)):
        yield f"P4: releases have {sum(squares) / len(squares):.3f} of the expected variance"
    if len({tuple(draw["prefix"]) for draw in draws}) < len(draws):
        yield "P7: two draws have the same values"


def compute_epsilon(rho: float, delta: float) -> float:
    """Applies the conversion of docs/design/privacy.md, minimizing over a grid of alpha."""
    alphas = (1 + 1.005**step for step in range(-1500, 2500))
    return min(a * rho + math.log(1 - 1 / a) - math.log(a * delta) / (a - 1) for a in alphas)


def check_spend(history: History) -> Iterator[str]:
    for event in history["OfferSent"] + history["UploadStarted"]:
        if not event["in_ledger"]:
            yield f"P4: {event['site']} sent before its ledger commit in round {event['round']}"
    specs = {spec["hash"]: spec for spec in list_specs(history)}
    headers = {each["header"]["hash"]: each["header"] for each in history["OfferSent"]}
    reserved = {each["header_hash"] for each in history["OfferReserved"] + history["UploadStarted"]}
    spends: dict[str, int] = defaultdict(int)
    paid = set()
    for header in sorted((headers[key] for key in reserved), key=lambda each: each["round"]):
        site, number, spec = header["site"], header["round"], specs[header["spec_hash"]]
        if (site, number) in paid:
            yield f"P4: {site} reserved two releases in round {number}"
        paid.add((site, number))
        bound_squared = compute_bound_squared(spec["dimension"])
        honest_count = spec["floor"] - math.ceil(spec["floor"] / 10)
        cost = 2 * 10**12 * bound_squared / (honest_count * spec["sigma"] ** 2)
        spends[site] += header["cost"]
        if header["cost"] < cost or header["total_spent"] < spends[site]:
            yield f"P4: {site} understates its spend in round {number}"
    for site, start in {each["site"]: each for each in history["SiteStarted"]}.items():
        rho = spends[site] / 1e12
        if rho and compute_epsilon(rho, start["delta"]) > start["epsilon"] * 1.0001:
            yield f"P4: {site} released more than its cap"
    sent = set()
    for event in history["all"]:
        if event["type"] == "OfferReserved":
            sent.add((event["site"], event["round"]))
        elif event["type"] == "UploadStarted" and (event["site"], event["round"]) not in sent:
            yield f"P4: {event['site']} uploaded without a reservation in round {event['round']}"
        elif event["type"] == "ReleaseDrawn" and (event["site"], event["round"]) in sent:
            yield f"P4: {event['site']} drew again after its reservation in round {event['round']}"


def list_spec_times(history: History) -> list[tuple[int, float]]:
    """Returns (round, upper bound on the readers' clock) for each spec that a site received.

    A site draws its release before any reader gets a version that lists it, which bounds the
    offset of its clock. Each clock must have a constant offset during the run.
    """
    read_millis = {each["round"]: each["time_millis"] for each in reversed(history["LatestRead"])}
    listed = {(h["site"], h["round"]) for v in list_versions(history) for h in list_headers(v)}
    offsets: dict[str, float] = defaultdict(lambda: math.inf)
    for draw in history["ReleaseDrawn"]:
        if (draw["site"], draw["round"]) in listed:
            offset = read_millis.get(draw["round"], math.inf) - draw["time_millis"]
            offsets[draw["process"]] = min(offsets[draw["process"]], offset)
    return [
        (each["spec"]["round"], each["time_millis"] + offsets[each["process"]])
        for each in history["SpecReceived"]
    ]


def check_reads(history: History) -> Iterator[str]:
    """A read must also reflect each version that preceded a spec that some site had received."""
    times = {(each["process"], each["sequence"]): each["time_millis"] for each in history["all"]}
    first_reads: dict[int, int] = {}
    for read in history["LatestRead"]:
        first_reads.setdefault(read["version"], read["sequence"])
    spec_times = list_spec_times(history)
    superseded_millis = {}
    for version in list_versions(history):
        later = (millis for number, millis in spec_times if number > version["round"])
        superseded_millis[version["version"] - 1] = min(later, default=math.inf)
    for read in history["LatestRead"]:
        number, start = read["version"], read["start_sequence"]
        if any(seen > number and sequence <= start for seen, sequence in first_reads.items()):
            yield f"P5: {read['node']} served version {number} after a later one was read"
        if times.get((read["process"], start), 0) > superseded_millis.get(number, math.inf):
            yield f"P5: {read['node']} served version {number} after a later one was in use"


def check_receipts(history: History) -> Iterator[str]:
    regions = {each["site"]: each["region"] for each in history["SiteStarted"]}
    receipts = defaultdict(set)
    for receipt in history["ReceiptReceived"]:
        receipts[receipt["round"], regions[receipt["site"]]].add(receipt["payload_hash"])
    versions = {each["round"]: each["headers_by_region"] for each in list_versions(history)}
    for (number, region), hashes in receipts.items():
        if number in versions:
            listed = {each["payload_hash"] for each in versions[number].get(region, [])}
            if hashes - listed and (listed or len(hashes) >= 8):
                yield f"P6: round {number} omits {len(hashes - listed)} receipts of {region}"
    for offer in history["SummaryOffered"]:
        offered = {each["payload_hash"] for each in offer["headers"]}
        if receipts[offer["round"], offer["region"]] - offered:
            yield f"P6: the summary of {offer['region']} lacks a receipt of round {offer['round']}"


def check_resumption(history: History) -> Iterator[str]:
    end_offsets = {}
    for event in history["all"]:
        key = (event["process"], event.get("site"), event.get("round"))
        if event["type"] == "UploadInterrupted":
            end_offsets[key] = event["end_offset"]
        elif event["type"] == "UploadStarted":
            resent_bytes = end_offsets.pop(key, 0) - event["offset"]
            if resent_bytes > MAX_RESENT_BYTES:
                yield f"P6: {event['site']} resent {resent_bytes} bytes in round {event['round']}"


def check_observers(history: History) -> Iterator[str]:
    for name in ("MarkerFound", "ArtifactMismatched", "VersionUnreadable", "ObserverFailed"):
        yield from (f"observer: {event}" for event in history[name])
    yield from (f"observer: no {name} event" for name in REQUIRED_TYPES if not history[name])


def list_findings(history: History) -> list[str]:
    checks = (
        check_durability,
        check_aggregates,
        check_lists,
        check_masks,
        check_quantization,
        check_noise,
        check_spend,
        check_reads,
        check_receipts,
        check_resumption,
        check_observers,
    )
    return sorted({finding for check in checks for finding in check(history)})


def check_file(path: Path) -> bool:
    history = read_history(path)
    findings = list_findings(history)
    print(
        f"{path}: {len(list_versions(history))} versions, {len(history['ReceiptReceived'])} "
        f"receipts, {len(history['LatestRead'])} reads, {len(findings)} findings"
    )
    for finding in findings:
        print(f"  {finding}")
    return not findings


if __name__ == "__main__":
    results = [check_file(Path(argument)) for argument in sys.argv[1:]]
    sys.exit(0 if results and all(results) else 1)
