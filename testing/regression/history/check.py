#!/usr/bin/env python3
"""Checks a recorded history against the promises. `check.py HISTORY` checks a saved one.

A rule's name starts with its promise's id, or with "limit" for a documented exception, which does not fail the run.
"""

import bisect
import collections
import datetime
import functools
import hashlib
import itertools
import json
import math
import operator
import re
import sys

from reader_checks import check_readers
from signatures import parse_message, verify_signed_record
from task_checks import check_task_results, check_task_spend, check_task_versions, list_withheld_files

from cluster import CAP, FLOOR_FRACTION, ROUND_WINDOW, compute_slot_count

DETECTION_S = 2


class History(collections.defaultdict):
    """The events by kind."""

    def __init__(self, events):
        super().__init__(list)
        for event in events:
            self[event["kind"]].append(event)
        self.setup = self["setup"][0]

    def get_versions(self):
        return {version["version"]: version for version in reversed(self["version"])}

    def get_rosters(self):
        """Returns the first roster and those given to `roster publish`, in order, by hash."""
        first_hash = hashlib.sha256(parse_message(bytes.fromhex(self.setup["roster"]))[1][0]).hexdigest()
        return {first_hash: self.setup["roster"]} | {
            event["hash"]: event["content"] for event in self["roster_offered"]
        }

    def list_commands(self, *prefix):
        return [event for event in self["command"] if tuple(event["arguments"][: len(prefix)]) == prefix]

    def list_logs(self, node_prefix, step):
        return [event for event in self["log"] if event["step"] == step and event["node"].startswith(node_prefix)]

    def has_lost_group(self, group, end, start=0):
        return any(event["group"] == group and start <= event["t"] <= end for event in self["group_lost"])

    def list_lost_disks(self, time):
        """Returns the replicas whose disks the harness replaced, and that were not ready again by `time`."""
        return {
            lost["node"]
            for lost in self["disk_lost"]
            if lost["t"] <= time
            and not any(ready["node"] == lost["node"] and lost["t"] < ready["t"] < time - 2 for ready in self["ready"])
        }

    def list_sent_payloads(self):
        sent = {entry["payload_sha256"] for version in self["version"] for entry in version.get("contributions", ())}
        return (
            sent
            | {row["payload"] for row in self["ledger"] if row["receipt"]}
            | {event["sha"] for event in self["payload"]}
        )

    def list_lost_numbers(self):
        return {number for version in self["version"] for number in version.get("lost_versions", ())}


def create_running_maximum(pairs):
    """Returns a function of a time, which gives the highest value among the (time, value) pairs before it."""
    pairs = sorted(pairs)
    times, maxima = (
        [pair[0] for pair in pairs],
        [-1, *itertools.accumulate((pair[1] for pair in pairs), max)],
    )
    return lambda time: maxima[bisect.bisect_left(times, time)]


def parse_saved_number(command):
    match = re.search(r"(?:as|[Ss]aved|in) version (\d+)", command["output"])
    return int(match[1]) if match and not command["status"] else None


def list_publications(history):
    return [command for command in history.list_commands("model") if command["arguments"][1] != "get"]


def check_versions(history):
    setup, versions = history.setup, history.get_versions()
    signed_records = {event["version"]: event["content"] for event in history["signed_record"]}
    for version in history["version"]:
        number, time = version["version"], version["t"]
        if versions[number]["hash"] != version["hash"]:
            yield (
                "P1 version_forked",
                time,
                f"version {number}: rounds {versions[number]['round']} and {version['round']}",
            )
        if number - 1 in versions and versions[number - 1]["hash"] != version["previous_hash"]:
            yield "P1 broken_chain", time, f"version {number}"
        if version["round"] and any(
            other < number and versions[other]["round"] >= version["round"] for other in versions
        ):
            yield "P1 round_decreased", time, f"version {number}"
        # A disk that the harness replaced or damaged may have held the version when it was saved.
        lost = history.list_lost_disks(time)
        damaged = {
            event["node"]
            for event in history["file_damaged"]
            if time - 20 < event["t"] < time and event["variant"] == "delete"
        }
        holders = set(version["file_holders"]) & set(version["record_holders"])
        if (
            number
            and sum(name.startswith("national") for name in lost | damaged | holders) <= setup["national_count"] // 2
        ):
            yield "P1 minority_of_disks", time, f"version {number} on {sorted(holders)}"
        if number and sum(name.startswith("keyholder") for name in lost | set(version["record_holders"])) < 5:
            yield "C17 served_before_certified", time, f"version {number} on {version['record_holders']}"
        copy_counts = collections.Counter(
            name[0] for name in lost | damaged | set(version["file_holders"]) if "-replica-" in name
        )
        if version["round"] and max(copy_counts.values(), default=0) <= setup["regional_count"] // 2:
            yield "C17 served_before_copied", time, f"version {number} on {version['file_holders']}"
        if number in signed_records:
            roster_version = parse_message(bytes.fromhex(signed_records[number]))[3][0]
            roster = list(history.get_rosters().values())[roster_version - 1]
            record_hash, signer_count = verify_signed_record(signed_records[number], roster)
            if record_hash != version["hash"] or signer_count <= setup["national_count"] // 2:
                yield (
                    "C17 not_signed",
                    time,
                    f"version {number} has {signer_count} valid signatures",
                )
        source = versions.get(version.get("republished_version"))
        if source and any(
            source["artifacts"][name] != version["artifacts"][name] for name in ("weights", "optimizer_state")
        ):
            yield "R11 wrong_republished_model", time, f"version {number}"
        if version["origin"] == "restored":
            rule = "limit lost_files" if history.has_lost_group("national", time) else "C19 restored_without_loss"
            yield rule, time, f"version {number} lists {version['lost_versions']}"
    for event in history["final_read"]:
        if event["unreadable"] or len(versions) <= max(versions):
            yield (
                "P1 version_lost",
                event["t"],
                f"{event['node']} does not serve {event['unreadable']}",
            )
    for event in history["disk_scan"]:
        if event["missing"]:
            yield (
                "O10 ready_without_files",
                event["t"],
                f"{event['node']} lacks {len(event['missing'])}: {event['missing'][:8]}",
            )
    for command in history.list_commands("audit"):
        if command["status"]:
            yield "O12 audit_failed", command["t"], command["output"][-300:]


def parse_training_hash(signed_record):
    """Returns the hash of the file that the next spec names: a record's delta, training copy or weights."""
    record = parse_message(parse_message(bytes.fromhex(signed_record))[1][0])
    return parse_message((record[36] or record[18] or record[6])[0])[1][0].hex()


def check_contents(history):
    setup, versions = history.setup, history.get_versions()
    weights = {event["sha"]: event["values"] for event in history["weights"]}
    manifests = {event["version"]: event for event in history["manifest"]}
    training_hashes = {event["version"]: parse_training_hash(event["content"]) for event in history["signed_record"]}
    failure_coordinates = {event["version"]: event["value"] for event in history["failure_coordinate"]}
    failed_payloads = {
        row["payload"] for row in history["ledger"] if row["training"] in "FO" and setup["unit"] == "hospital"
    }
    rows = {(row["site"], row["round"], row["payload"], row["cost"], row["total"]) for row in history["ledger"]}
    failure_rounds, slot_count = set(), compute_slot_count(len(setup["sites"]))
    numbers = {(version["task"], version["task_version"]): number for number, version in versions.items()}
    for version in (version for version in history["version"] if version["round"] and "contributions" in version):
        number, round_number, time = version["version"], version["round"], version["t"]
        label, listed = (
            f"version {number} round {round_number}",
            {entry["site"]: entry for entry in version["contributions"]},
        )
        if not len(listed) == len(version["contributions"]) == version["site_count"]:
            yield "P2 duplicate_listing", time, label
        region_sizes = collections.Counter(entry["region"] for entry in listed.values())
        if min(region_sizes.values(), default=0) < 8 or len(listed) < version["privacy"]["floor"]:
            yield "P3 small_sum", time, f"{label}: {dict(region_sizes)}"
        for site, entry in listed.items():
            if (
                site,
                round_number,
                entry["payload_sha256"],
                entry["cost"],
                entry["total_spent"],
            ) not in rows:
                yield "P4 listed_without_ledger_row", time, f"{label}: {site}"
        parent = numbers.get((version["task"], version["task_version"] - 1))
        # Only main and the tasks "own-*" use trainer.py.
        is_counted = parent is not None and version["task"].startswith(("main", "own-"))
        previous_weights = versions[parent]["artifacts"]["weights"]["sha256"] if is_counted else None
        if manifest := manifests.get(number):
            if (
                manifest["floor"] != max(8, math.ceil(FLOOR_FRACTION * manifest["checked_in"] - 1e-9))
                or manifest["key_count"] < 5
            ):
                yield (
                    "C2 wrong_spec",
                    time,
                    f"{label}: floor {manifest['floor']} of {manifest['checked_in']}, {manifest['key_count']} keys",
                )
            if {manifest["round"], *manifest["header_rounds"]} != {round_number} or training_hashes.get(parent) not in (
                None,
                manifest["model_hash"],
            ):
                yield "P7 other_round_in_manifest", time, label
            if manifest["payloads"] != [entry["payload_sha256"] for entry in version["contributions"]]:
                yield "P2 json_differs_from_manifest", time, label
        failed = {site for site, entry in listed.items() if entry["payload_sha256"] in failed_payloads}
        if len(failed) > len(listed) / 10:
            failure_rounds.add(round_number)
        if number in failure_coordinates and setup["unit"] == "hospital":
            estimate = failure_coordinates[number] * version["privacy"]["quantization_step"] / 4096
            if round(estimate) != len(failed):
                yield (
                    "S10 wrong_failure_count",
                    time,
                    f"{label}: counted {estimate:.2f}, expected {len(failed)}",
                )
        expected = {
            round_number % ROUND_WINDOW * slot_count + setup["sites"].index(site) for site in set(listed) - failed
        }
        for index, (after, before) in enumerate(
            zip(
                weights.get(version["artifacts"]["weights"]["sha256"], ()),
                weights.get(previous_weights, ()),
                strict=False,
            )
        ):
            if round(after - before) != (index in expected):
                rule = (
                    "P2 wrong_count" if index // slot_count == round_number % ROUND_WINDOW else "P7 other_round_in_sum"
                )
                yield (
                    rule,
                    time,
                    f"{label}: site {index % slot_count}, round {index // slot_count} counted {after - before:.2f}",
                )
    for event in history.list_logs("national", "training paused"):
        match = re.search(r"trainers fail.*?(\d+)$", event["detail"])
        if (
            match
            and int(match[1]) not in failure_rounds
            and int(match[1]) in {manifest["round"] for manifest in manifests.values()}
        ):
            yield "S11 false_failure_pause", event["t"], event["detail"]


def compute_longest_disturbance(history, start, end):
    """Returns the longest interval within [start, end] in which faults or restarts followed each other without a gap."""
    longest, interval_start, interval_end = 0, start, start
    for fault in history["fault"]:
        fault_end = min(end, fault.get("end", end) + (3 if fault["name"] in ("pause", "partition") else 20))
        if fault["name"] != "backup" and fault["t"] < end and fault_end > start:
            interval_start = interval_start if fault["t"] <= interval_end else fault["t"]
            interval_end = max(interval_end, fault_end)
            longest = max(longest, interval_end - interval_start)
    return longest


def check_rounds(history):
    saved = {version["round"]: version for version in history["version"] if version["round"]}
    openings = {
        event["round"]: event["t"]
        for event in sorted(history["log"], key=lambda event: -event["t"])
        if event["step"] == "opened"
    }
    refusals = {
        (event["node"].split("-")[0], event["round"]): event
        for event in history.list_logs("", "refused")
        if "-site-" not in event["node"]
    }
    lost_receipts = collections.defaultdict(set)
    for row in history["ledger"]:
        version = saved.get(row["round"], {})
        if (
            row["receipt"]
            and "contributions" in version
            and row["payload"] not in (entry["payload_sha256"] for entry in version["contributions"])
        ):
            lost_receipts[row["site"][0], row["round"]].add(row["site"])
    for (region, round_number), sites in lost_receipts.items():
        version, start = saved[round_number], openings.get(round_number, 0)
        refusal = refusals.get((region, round_number), {}).get("detail", "")
        detail = (
            f"round {round_number} ({version['t'] - start:.0f} s), {len(sites)} sites of region {region}: {refusal}"
        )
        if any(entry["region"] == region for entry in version["contributions"]) and not history.has_lost_group(
            region, version["t"], start
        ):
            yield "P6 lost_receipt", version["t"], detail
        elif (
            history.has_lost_group(region, version["t"], start)
            or compute_longest_disturbance(history, start, version["t"]) > 28
        ):
            yield "limit void_receipts", version["t"], detail
        elif "REGION_TOO_SMALL" not in refusal:
            yield "P6 region_omitted", version["t"], detail
    for round_number, time in openings.items():
        if (
            round_number in saved
            and ("national", round_number) in refusals
            and not history.has_lost_group("national", math.inf, time)
        ):
            yield "C1 saved_and_refused", time, f"round {round_number}"
    for fault in history["tolerated_fault"]:
        for round_number in range(fault["first_round"], fault["last_round"] + 1):
            site_count = saved.get(round_number, {}).get("site_count", 0)
            if site_count < len(history.setup["sites"]):
                yield (
                    "C7 sites_lost_in_tolerated_fault",
                    fault["t"],
                    f"{fault['label']}: round {round_number} has {site_count} sites",
                )
    for event in history["failover"]:
        if event["seconds"] is None or event["seconds"] > 5:
            yield "C5 slow_failover", event["t"], f"{event['label']}: {event['seconds']} s"
    has_one_task = history.setup["main_share"] == 1
    is_finished = has_one_task and any("BUDGET_EXHAUSTED" in event["detail"] for event in history["log"])
    for event in history["recovery"]:
        seconds = event["next_version_s"]
        if seconds is not None and seconds > history.setup["progress_timeout_s"] and event["label"] != "start":
            yield "P8 late_version", event["t"], f"{event['label']}: {seconds} s"
        elif event["all_sites_s"] is None and not is_finished:
            # A stall that the harness stopped waiting for before P8's limit also fails the run.
            rule = (
                "P8 no_version"
                if event["timeout_s"] > history.setup["progress_timeout_s"]
                else "stalled_before_deadline"
            )
            yield (
                rule if seconds is None else "C7 sites_not_included",
                event["t"],
                f"{event['label']}: {event['timeout_s']} s",
            )
    resumptions = history.list_commands("resume")
    for round_number, time in ((event["round"], event["t"]) for event in history.list_logs("national", "opened")):
        for pause in history.list_commands("pause"):
            if (
                not pause["status"]
                and pause["t"] + 1 < time
                and not any(pause["start"] < command["t"] and command["start"] < time for command in resumptions)
            ):
                yield (
                    "C18 opened_while_paused",
                    time,
                    f"round {round_number}; paused at {pause['t']} s",
                )
        previous = refusals.get(("national", round_number - 1))
        if (
            previous
            and has_one_task
            and "BUDGET_EXHAUSTED" in previous["detail"]
            and not any(
                openings.get(round_number - 1, 0) < command["t"] and command["start"] < time
                for command in resumptions + history.list_commands("roster", "publish")
            )
        ):
            yield "C11 opened_after_budget_end", time, f"round {round_number}"
    for event in history["log"]:
        if event["step"] in ("barred", "suspended") or "INTEGRITY_FAILURE" in event["detail"]:
            yield (
                "C16 honest_site_blamed",
                event["t"],
                f"{event['node']}: {event['step']} {event['detail']}",
            )
    approved = {}
    for event in (event for event in history["log"] if event["node"].startswith("keyholder")):
        if event["step"] == "key issued":
            approved.pop(event["node"], None)
        elif (
            event["step"] == "approved manifest"
            and approved.setdefault(event["node"], event["detail"]) != event["detail"]
        ):
            yield "X8 second_manifest", event["t"], event["node"]


def check_spend(history):
    setup = history.setup
    rows = {row["payload"] or (row["site"], row["round"], row["total"]): row for row in reversed(history["ledger"])}
    sent = history.list_sent_payloads()
    for event in history["payload"]:
        if not 0.4 < event["spread"] < 0.6:
            yield "P3 unmasked_payload", event["t"], f"{event['group']} {event['sha']}"
        if len(set(event["sites"])) < 8 and (event["group"] == "national" or len(event["sites"]) > 1):
            yield "P3 small_summary", event["t"], f"{event['group']} {event['sites']}"
        region_sizes = collections.Counter(site[0] for site in set(event["sites"]))
        if len(set(event["sites"])) < len(event["sites"]):
            yield "P2 site_twice_in_summary", event["t"], f"{event['group']} {event['sites']}"
        if len(region_sizes) > 1 and min(region_sizes.values()) < 8:
            yield "P3 small_region_in_combination", event["t"], f"{event['group']} {dict(region_sizes)}"
        if event["is_paid"] is False or (len(event["sites"]) == 1 and event["sha"] not in rows):
            yield "P4 sent_before_ledger", event["t"], f"{event['sites']} {event['sha']}"
        for prefix, count in (
            ("national", setup["national_count"]),
            (f"{event['group']}-replica", setup["regional_count"]),
        ):
            if (
                event["header_holders"] is not None
                and sum(
                    name.startswith(prefix)
                    for name in history.list_lost_disks(event["t"]) | set(event["header_holders"])
                )
                <= count // 2
            ):
                yield (
                    "S1 sent_before_reservation",
                    event["t"],
                    f"{event['sites']}: the header is on {event['header_holders']}",
                )
    for site in setup["sites"]:
        sent_total, recorded_total, last_round = 0, 0, None
        for row in sorted(
            (row for row in rows.values() if row["site"] == site),
            key=lambda row: (row["round"], row["total"]),
        ):
            label = f"{site} round {row['round']}"
            recorded_total += row["cost"]
            if row["total"] > recorded_total and row["origin"] != "assumed":
                yield (
                    "P9 overstated_spend",
                    row["t"],
                    f"{label}: total {row['total']}, entries {recorded_total}",
                )
            if row["origin"] == "assumed" and not any(
                command["start"] < row["t"]
                for command in history.list_commands("ledger", f"federation/nodes/{site}", "--accept-max-spend")
            ):
                yield "P9 charged_without_consent", row["t"], label
            if (row["origin"], row["task"]) == ("drawn", "main") and row["cost"] * setup[
                "planned_rounds"
            ] > CAP * setup["main_share"] * (1 + 1e-9):
                yield "S7 cost_exceeds_allowance", row["t"], label
            for outage in history["outage"] if row["origin"] == "drawn" else ():
                paid_time = datetime.datetime.fromisoformat(row["recorded_at"]).timestamp() - setup["start_wall_time"]
                if outage["start"] + DETECTION_S <= paid_time <= outage["t"] and site.startswith(
                    outage.get("site_prefix", "")
                ):
                    yield (
                        "P9 paid_in_outage",
                        row["t"],
                        f"{label}, {paid_time - outage['start']:.1f} s into: {outage['mode']} {outage['nodes']}",
                    )
            if row["payload"] in sent:
                sent_total += row["cost"]
                if row["round"] == last_round:
                    yield "P4 second_release", row["t"], label
                if row["total"] < sent_total:
                    yield (
                        "P4 understated_spend",
                        row["t"],
                        f"{label}: states {row['total'] / row['cost']:.1f} releases, sent {sent_total / row['cost']:.1f}",
                    )
                last_round = row["round"]
            if max(sent_total, row["total"]) > CAP * (1 + 1e-9):
                yield (
                    "P4 cap_exceeded",
                    row["t"],
                    f"{label}: {max(sent_total, row['total']) / CAP:.3f} of the cap",
                )
    for doubt in (doubt for doubt in history["doubt"] if not doubt["resolution"]):
        site, time = doubt["site"], doubt["t"]
        label = f"{site} rounds {doubt['first_round']} to {doubt['last_round']}"
        losses = [event["t"] for event in history["disk_lost"] if event["node"] == site]
        if not history.has_lost_group("national", time):
            yield (
                "limit doubt_without_tier_loss"
                if min(losses, default=math.inf) < time
                else "S4 doubt_with_intact_ledger",
                time,
                label,
            )
        end = min(
            (
                later
                for later in losses
                + [command["start"] for command in history.list_commands("ledger", f"federation/nodes/{site}")]
                if later > time - 5
            ),
            default=math.inf,
        )
        if any(row["site"] == site and row["origin"] == "drawn" and time < row["t"] < end for row in rows.values()):
            yield "S4 released_in_doubt", time, label


def check_reads(history):
    """A read must reflect every read and operator's command, of any client, that ended before it started."""
    versions, lost_numbers, bodies = history.get_versions(), history.list_lost_numbers(), {}
    numbers_by_hash = collections.defaultdict(set)
    for version in history["version"]:
        for name in ("record", "signed_record"):
            numbers_by_hash[name, version["hash"]].add(version["version"])
        for name, file in version["artifacts"].items():
            numbers_by_hash[name, file["sha256"]].add(version["version"])
    for event in history["signed_record"]:
        for name, file in event["files"].items():
            numbers_by_hash[name, file[:64]].add(event["version"])
    existing_files = {(number, name) for (name, _), numbers in numbers_by_hash.items() for number in numbers}
    observations = [
        (event["t"], event["version"])
        for event in history["read"] + history["client_read"]
        if event["version"] is not None
    ]
    observations += [
        (event["t"], event["selector"])
        for event in history["file"]
        if event["status"] == 200 and event["selector"] != "latest"
    ]
    observations += [
        (command["t"], number) for command in list_publications(history) if (number := parse_saved_number(command))
    ]
    get_highest = create_running_maximum(observations)
    withheld_files = list_withheld_files(history["version"])
    offer_times = {event["task"]: event["t"] for event in history["task_offered"]}

    def is_correct_refusal(event):
        """A read of `latest` gets 403 only if a withheld version can have been the latest during that read."""
        if event["status"] != 403 or not event["body"].startswith('{"reason":"POLICY_VIOLATION"'):
            return False
        if event["selector"] != "latest":
            return (event["selector"], event.get("name")) in withheld_files
        return any(
            name == event.get("name")
            and number >= get_highest(event["start"])
            and offer_times[versions[number]["task"]] < event["t"]
            for number, name in withheld_files
        )

    approvals = sorted(
        (number, version["approved_version"]) for number, version in versions.items() if "approved_version" in version
    )
    for event in history["read"]:
        highest, selector, label = (
            get_highest(event["start"]),
            event["selector"],
            f"{event['node']} {event['selector']}",
        )
        if selector in ("approval", "approved"):
            newest = max((number for number, _ in approvals if number <= highest), default=None)
            allowed = {pair[selector == "approved"] for pair in approvals if pair[0] >= (newest or 0)}
            if event["status"] == 200 and event["version"] not in allowed or event["status"] == 404 and newest:
                yield (
                    "R22 wrong_approval",
                    event["t"],
                    f"{label} gave {event['version']} after approval {newest}",
                )
        elif event["status"] == 200 and selector == "latest" and event["version"] < highest:
            yield "P5 stale_read", event["t"], f"{label} gave {event['version']} after {highest}"
        elif event["status"] == 404 and highest >= (0 if selector == "latest" else selector):
            yield (
                "P5 saved_version_not_found",
                event["t"],
                f"{label} after {highest}: {event['body']}",
            )
        elif event["status"] == 200 and selector not in ("latest", event["version"]):
            yield "R1 wrong_version", event["t"], label
        if (
            event["status"] == 200
            and bodies.setdefault((event["version"], event["has_manifest"]), event["body"]) != event["body"]
        ):
            yield "R1 version_changed", event["t"], label
        if event["status"] == 200 and not event["has_manifest"] and event["version"] not in lost_numbers:
            yield "R1 contributions_missing", event["t"], f"{label}: version {event['version']}"
    for event in history["file"]:
        highest, selector, name = get_highest(event["start"]), event["selector"], event["name"]
        label, numbers = (
            f"{event['node']} {selector}/{name}",
            numbers_by_hash.get((name, event["sha"]), ()),
        )
        if "chain" in event:
            expected = range(selector, int(name.split("=")[1]) - 1, -1)
            if all(number in versions for number in expected) and event["chain"] != [
                versions[number]["hash"] for number in expected
            ]:
                yield "R1 wrong_chain", event["t"], label
        elif event["status"] == 200 and selector == "latest" and max(numbers, default=-1) < highest:
            yield "P5 stale_read", event["t"], f"{label} gave {sorted(numbers)} after {highest}"
        elif event["status"] == 200 and (selector, name) in existing_files and selector not in numbers:
            yield "R2 wrong_file", event["t"], label
        candidates = {number for number in numbers if number >= highest} if selector == "latest" else {selector}
        if (
            (event["status"] == 200 or event["status"] == 404 and selector != "latest" and selector <= highest)
            and candidates
            and all((number, name) in withheld_files for number in candidates)
        ):
            yield "T12 evaluated_model_served", event["t"], f"{label} gave {event['status']}, expected 403"
        if event["status"] == 200 and event["etag"] not in (None, f'"{event["sha"]}"') and "chain" not in event:
            yield "R3 wrong_etag", event["t"], label
        if (
            event["status"] == 404
            and (
                selector == "latest" or highest >= selector and ((selector, name) in existing_files or "chain" in name)
            )
            and (
                "record" in name
                or "chain" in name
                or not (selector in lost_numbers and history.has_lost_group("national", event["t"]))
            )
        ):
            yield (
                "P1 saved_file_not_found",
                event["t"],
                f"{label} after {highest}: {event['body']}",
            )
    for event in history["read"] + history["file"]:
        if (
            event["status"] not in (0, 200)
            and not is_correct_refusal(event)
            and (event["status"] not in (404, 503) or not event["body"].startswith('{"reason":'))
        ):
            yield (
                "R2 undocumented_error",
                event["t"],
                f"{event['node']} {event['selector']}/{event.get('name')}: {event['status']} {event['body']}",
            )
    for event in history["conditional_read"]:
        if (
            not event["is_expected"]
            and event["status"] not in (0, 503)
            and not is_correct_refusal(event)
            and not (event["status"] == 404 and event["selector"] in lost_numbers)
        ):
            yield (
                "R3 wrong_conditional_response",
                event["t"],
                f"{event['node']} {event['selector']} {event['request']}: {event['status']}",
            )
    for interval in history["unrecovered"]:
        for event in history["read"]:
            if (
                event["selector"] == "latest"
                and event["status"] == 200
                and interval["start"] < event["start"]
                and event["t"] < interval["t"]
            ):
                yield "C18 latest_without_key_holders", event["t"], event["node"]
    for event in history["client_read"]:
        if (
            "ForkError" in (event["error"] or "")
            or event["version"] is not None
            and event["version"] < get_highest(event["start"])
        ):
            yield "R6 client_went_back", event["t"], f"{event['version']} {event['error']}"


def check_rosters(history):
    ranks = {roster_hash: rank for rank, roster_hash in enumerate(history.get_rosters())}
    versions, highest_rank = history.get_versions(), 0
    openings = {event["round"]: event["t"] for event in history.list_logs("national", "opened")}
    for manifest in sorted(history["manifest"], key=lambda manifest: manifest["version"]):
        time, label = manifest["t"], f"version {manifest['version']} round {manifest['round']}"
        rank = ranks.get(manifest["roster_hash"])
        if rank is None:
            yield "E1 draft_in_effect", time, label
            continue
        if rank < highest_rank:
            yield "E2 roster_went_back", time, label
        highest_rank = max(rank, highest_rank)
        sites = {entry["site"] for entry in versions[manifest["version"]].get("contributions", ())}
        for published in history["roster_published"]:
            if published["t"] < openings.get(manifest["round"], 0):
                if rank < ranks[published["hash"]]:
                    yield "E2 roster_not_activated", time, f"{label}; published at {published['t']} s"
                if published["revoked_site"] in sites:
                    yield "E3 revocation_undone", time, f"{label} lists {published['revoked_site']}"
    for published in history["roster_published"]:
        for row in history["ledger"]:
            if (
                row["site"] == published["revoked_site"]
                and row["receipt"]
                and openings.get(row["round"], 0) > published["t"]
            ):
                yield "E3 revoked_site_accepted", row["t"], f"{row['site']} round {row['round']}"


def check_operator_versions(history):
    origins = [
        version for version in history.get_versions().values() if version["origin"] in ("supplied", "republished")
    ]
    for action in ("publish", "republish", "approve"):
        commands = history.list_commands("model", action)
        count = sum(
            action
            == (
                "approve"
                if "approved_version" in version
                else "publish"
                if version["origin"] == "supplied"
                else "republish"
            )
            for version in origins
        )
        if history["final_read"] and not sum(not command["status"] for command in commands) <= count <= len(commands):
            yield (
                "R11 wrong_version_count",
                0,
                f"{count} versions for {action} with the statuses {[command['status'] for command in commands]}",
            )


CHECKS = (
    check_versions,
    check_contents,
    check_rounds,
    check_spend,
    check_reads,
    check_rosters,
    check_operator_versions,
    check_task_spend,
    check_task_versions,
    check_task_results,
    check_readers,
)


def print_report(events):
    """Prints the violations and a summary, and returns the exit status."""
    from planted_errors import list_missed_errors

    history = History(events)
    results = {function: list(function(history)) for function in CHECKS}
    findings = [(event["rule"], event["t"], event["detail"]) for event in history["problem"]] + functools.reduce(
        operator.iadd, results.values(), []
    )
    planted_count, missed = list_missed_errors(history, results) if history["final_read"] else (0, [])
    findings += [("harness_error", 0, f"the checker missed a planted {rule}") for rule in missed]
    counts = collections.Counter()
    for rule, time, detail in findings:
        counts[rule] += 1
        if counts[rule] <= 6:
            print(f"{rule} at {time:.1f} s: {detail[:700]}")
    reads = history["read"] + history["file"] + history["conditional_read"]
    print("faults:", dict(collections.Counter(event["name"] for event in history["fault"])))
    print(
        "refused rounds:",
        dict(collections.Counter(event["detail"].split()[0] for event in history.list_logs("national", "refused"))),
    )
    print("read statuses:", dict(collections.Counter(event["status"] for event in reads)))
    print(
        "commands:",
        dict(
            collections.Counter(
                f"{' '.join(event['arguments'][: 1 + (event['arguments'][0] in ('model', 'roster', 'task', 'reader'))])}={event['status']}"
                for event in history["command"]
            )
        ),
    )
    combinations = [event for event in history["payload"] if len({site[0] for site in event["sites"]}) > 1]
    print(
        f"additions={len(history.list_logs('', 'added the summaries'))} stored_combinations={len(combinations)}",
        *(f"{kind}s={len(history[kind])}" for kind in ("task_read", "task_result", "token_read")),
    )
    broken = [rule for rule in counts if not rule.startswith(("limit", "harness"))]
    status = 1 if broken else 2 if counts.get("harness_error") else 0
    print(
        ("PASS", "FAIL", "HARNESS ERROR")[status],
        f"versions={len(history['version'])}",
        f"contributions={sum(version['site_count'] for version in history['version'])}",
        f"faults={len(history['fault'])}",
        f"reads={len(reads)}",
        f"planted_caught={planted_count - len(missed)}/{planted_count}",
        json.dumps(counts),
    )
    return status


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        sys.exit(print_report([json.loads(line) for line in file]))
