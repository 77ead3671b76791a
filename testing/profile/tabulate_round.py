#!/usr/bin/env python3
"""Prints where the time of each round of a benchmark went, as Markdown tables.

The machines' clocks must agree to within the precision that the reader needs.
"""

import argparse
import bisect
import gzip
import json
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

Record = dict[str, Any]
Times = dict[str, float]

SITE_STEPS = {
    "ReleaseDrawn": "Trained and noised",
    "HeaderRecorded": "Masked and paid",
    "OfferReserved": "Reserved",
    "ReceiptReceived": "Receipt",
}
STEPS = {**SITE_STEPS, "SummaryOffered": "Region's sum offered"}
SHARES = ["busy_s", "steal_s", "cpu_stall_s", "disk_stall_s"]
RATES = ["received_bytes", "sent_bytes"]
LAST_SITE_COUNT = 5


def read_records(path: Path) -> Iterator[Record]:
    """Reads JSON Lines, without the last line if its writer had not finished it."""
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def find_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[int(quantile * (len(ordered) - 1))]


def print_table(title: list[str], rows: Iterable[list[str]]) -> None:
    for row in [title, ["---"] * len(title), *rows]:
        print("| " + " | ".join(row) + " |")
    print()


def format_quantiles(values: list[float], quantiles: list[float]) -> list[str]:
    return [f"{find_quantile(values, quantile):.2f}" for quantile in quantiles]


def print_steps(times_by_type: dict[str, Times]) -> None:
    print_table(
        ["Step, s from the opening", "Half", "90%", "Last"],
        (
            [name, *format_quantiles(list(times_by_type[step].values()), [0.5, 0.9, 1])]
            for step, name in STEPS.items()
        ),
    )
    receipts = times_by_type["ReceiptReceived"]
    print_table(
        ["One site, s since its previous step", "Median", "99%"],
        (
            [
                SITE_STEPS[step],
                *format_quantiles(
                    [times_by_type[step][s] - times_by_type[previous][s] for s in receipts],
                    [0.5, 0.99],
                ),
            ]
            for previous, step in pairwise(SITE_STEPS)
        ),
    )
    columns = {**SITE_STEPS, "UploadInterrupted": "Interrupted"}
    print_table(
        ["Last sites", *columns.values()],
        (
            [site, *(f"{times_by_type[step].get(site, 0):.2f}" for step in columns)]
            for site in sorted(receipts, key=lambda site: -receipts[site])[:LAST_SITE_COUNT]
        ),
    )


def compute_rates(samples: list[Record], start_s: float, end_s: float) -> dict[str, float]:
    """Returns each counter's increase for each second between the two times."""
    first, last = (
        samples[bisect.bisect(samples, time_s, key=lambda sample: sample["time_s"]) - 1]
        for time_s in (start_s, end_s)
    )
    duration_s = last["time_s"] - first["time_s"]
    return {name: (last[name] - first[name]) / duration_s for name in SHARES + RATES}


def print_machines(hosts: list[list[Record]], start_s: float, end_s: float) -> None:
    rates_by_role = defaultdict(list)
    for samples in hosts:
        rates_by_role[samples[0]["role"]].append(compute_rates(samples, start_s, end_s))

    def format_counter(rates: list[dict[str, float]], name: str) -> str:
        values = [rate[name] * (100 if name in SHARES else 1e-6) for rate in rates]
        return f"{statistics.median(values):.0f}; {max(values):.0f}"

    title = ["Until 90% have receipts: median; highest", "Computing, %", "Stolen, %"]
    print_table(
        [*title, "Waiting for a core, %", "Waiting for disk, %", "In, MB/s", "Out, MB/s"],
        (
            [role, *(format_counter(rates, name) for name in SHARES + RATES)]
            for role, rates in sorted(rates_by_role.items())
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the file of bench's --report")
    parser.add_argument("history", type=Path, help="the file of bench's --history")
    parser.add_argument("samples", type=Path, nargs="*", help="the output of sample_host.py")
    arguments = parser.parse_args()

    first_times: dict[tuple[int, str], Times] = defaultdict(dict)
    for entry in read_records(arguments.history):
        event = entry["event"]
        times = first_times[event.get("round", 0), event["type"]]
        source = event.get("site", event.get("region", ""))
        times.setdefault(source, entry["time_millis"] / 1e3)
    hosts = [list(read_records(path)) for path in arguments.samples]

    for result in json.loads(arguments.report.read_text())["rounds"]:
        if result["outcome"] != "saved":
            continue
        number, timeline = result["round"], result["timeline"]
        opening_s = first_times[number, "SpecIssued"][""] - timeline["spec"]
        times_by_type = {
            step: {name: time_s - opening_s for name, time_s in first_times[number, step].items()}
            for step in [*STEPS, "UploadInterrupted"]
        }
        national_steps = ["last_seal", "last_summary", "unmasking", "saved", "read"]
        tail = ", ".join(f"{step} {timeline[step]}" for step in national_steps if step in timeline)
        print(f"Round {number}: {tail}\n")
        print_steps(times_by_type)
        if hosts:
            receipts = times_by_type["ReceiptReceived"].values()
            print_machines(hosts, opening_s, opening_s + find_quantile(receipts, 0.9))


if __name__ == "__main__":
    main()
