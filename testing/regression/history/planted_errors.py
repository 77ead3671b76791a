"""Plants one error at a time in a recorded history, and requires the checker to report it."""

import datetime
import re

from reader_checks import list_reader_errors
from task_checks import list_task_errors, list_withholding_errors

from cluster import compute_slot_count


def list_planted_errors(history):
    """Yields (check's name, rule, changes). A change is (event, fields): it replaces the event, or adds one with a new "kind"."""

    def find_last(kind, condition=lambda event: True):
        return next(event for event in reversed(history[kind]) if condition(event))

    def add_event(kind, event=(), **fields):
        return None, {"t": 10**6, **dict(event), **fields, "kind": kind}

    def add_log(step, round_number, detail="", node="national-0", time=10**6):
        return add_event("log", node=node, step=step, round=round_number, detail=detail, t=time)

    def shift_weight(round_number, amount):
        values = list(weights["values"])
        values[round_number % 128 * compute_slot_count(len(history.setup["sites"]))] += amount
        return weights, {"values": values}

    version = min(
        (event for event in history["version"] if event["site_count"] == len(history.setup["sites"])),
        key=lambda event: event["version"],
    )
    number, round_number, contributions = (
        version["version"],
        version["round"],
        version["contributions"],
    )
    signed = find_last("signed_record", lambda event: event["version"] == number)
    manifest = find_last("manifest", lambda event: event["version"] == number)
    weights = find_last("weights", lambda event: event["sha"] == version["artifacts"]["weights"]["sha256"])
    row = next(event for event in history["ledger"] if event["payload"] == contributions[0]["payload_sha256"])
    payload = next(event for event in history["payload"] if event["is_paid"])
    read = find_last("read", lambda event: event["selector"] == "latest" and event["version"])
    file = find_last(
        "file",
        lambda event: event["status"] == 200 and event["name"] == "record" and event["selector"] == number,
    )
    doubt = {"site": row["site"], "first_round": 1, "last_round": 1, "resolution": None, "t": 1}
    offered = add_event("roster_offered", hash="next", content="")
    published = add_event("roster_published", hash="next", revoked_site=row["site"], t=0)
    paid_time = datetime.datetime.fromisoformat(row["recorded_at"]).timestamp() - history.setup["start_wall_time"]
    # The first byte of each signature is altered.
    altered = re.sub(
        rb"(?<=national-\d\x12\x40).",
        lambda match: bytes([match[0][0] ^ 1]),
        bytes.fromhex(signed["content"]),
        flags=re.DOTALL,
    )
    errors = {
        "check_versions": [
            ("P1 version_forked", add_event("version", version, hash="other")),
            ("P1 broken_chain", (version, {"previous_hash": "other"})),
            ("P1 round_decreased", add_event("version", version, version=10**6)),
            ("P1 minority_of_disks", (version, {"file_holders": ["national-0"], "t": 0})),
            ("P1 version_lost", (find_last("final_read"), {"unreadable": [[1, "planted"]]})),
            (
                "O10 ready_without_files",
                add_event("disk_scan", node="national-0", missing=[[1, "manifest"]]),
            ),
            (
                "C17 served_before_certified",
                (version, {"record_holders": ["national-0", "national-1", "national-2"], "t": 0}),
            ),
            (
                "C17 served_before_copied",
                (version, {"file_holders": ["national-0", "national-1", "national-2"], "t": 0}),
            ),
            ("C17 not_signed", (signed, {"content": altered.hex()})),
            (
                "C19 restored_without_loss",
                (version, {"origin": "restored", "lost_versions": [], "t": 0}),
            ),
            ("R11 wrong_republished_model", (version, {"republished_version": 0})),
        ],
        "check_contents": [
            ("P2 wrong_count", shift_weight(round_number, 1)),
            ("P2 wrong_count", shift_weight(round_number, -1)),
            ("P7 other_round_in_sum", shift_weight(round_number - 1, 1)),
            (
                "P7 other_round_in_manifest",
                (manifest, {"header_rounds": [round_number - 1, round_number]}),
            ),
            (
                "P2 duplicate_listing",
                (version, {"contributions": contributions[:1] + contributions[:-1]}),
            ),
            ("P2 json_differs_from_manifest", (manifest, {"payloads": manifest["payloads"][1:]})),
            ("P3 small_sum", (version, {"contributions": contributions[3:]})),
            (
                "P4 listed_without_ledger_row",
                (
                    version,
                    {"contributions": [{**contributions[0], "total_spent": 0}] + contributions[1:]},
                ),
            ),
            ("C2 wrong_spec", (manifest, {"floor": 7})),
        ],
        "check_rounds": [
            ("P6 lost_receipt", (version, {"contributions": contributions[2:]})),
            ("P6 region_omitted", (version, {"contributions": contributions[10:]})),
            (
                "C1 saved_and_refused",
                add_log("refused", 10**6),
                add_log("opened", 10**6),
                add_event("version", version, round=10**6),
            ),
            ("C5 slow_failover", add_event("failover", label="planted", seconds=5.1)),
            (
                "C7 sites_lost_in_tolerated_fault",
                add_event("tolerated_fault", label="planted", first_round=10**6, last_round=10**6),
            ),
            ("P8 late_version", add_event("recovery", label="planted", next_version_s=10**4)),
            ("C18 opened_while_paused", add_log("opened", 10**6)),
            (
                "C11 opened_after_budget_end",
                add_log("opened", 10**6),
                add_log("refused", 10**6, "BUDGET_EXHAUSTED"),
                add_log("opened", 10**6 + 1),
            ),
            ("C16 honest_site_blamed", add_log("barred", 1)),
            (
                "X8 second_manifest",
                add_log("approved manifest", 0, "1", "keyholder-0"),
                add_log("approved manifest", 0, "2", "keyholder-0"),
            ),
        ],
        "check_spend": [
            ("P3 unmasked_payload", (payload, {"spread": 0.0})),
            ("P3 small_summary", (payload, {"group": "national"})),
            ("P2 site_twice_in_summary", (payload, {"sites": history.setup["sites"] * 2})),
            ("P3 small_region_in_combination", (payload, {"sites": history.setup["sites"][:17]})),
            ("P4 sent_before_ledger", (payload, {"sha": "other"})),
            ("S1 sent_before_reservation", (payload, {"header_holders": []})),
            ("P4 second_release", add_event("ledger", row, payload="other", receipt=1)),
            ("P4 cap_exceeded", (row, {"total": 10**18})),
            ("P4 understated_spend", (row, {"total": 0})),
            ("P9 overstated_spend", (row, {"total": row["total"] + 1})),
            ("P9 charged_without_consent", add_event("ledger", row, origin="assumed", payload="")),
            (
                "P9 paid_in_outage",
                add_event("outage", start=paid_time - 2.01, t=paid_time + 0.01, mode="planted", nodes=[]),
            ),
            ("S7 cost_exceeds_allowance", (row, {"cost": row["cost"] * 2})),
            ("S4 doubt_with_intact_ledger", add_event("doubt", doubt)),
            ("S4 released_in_doubt", add_event("doubt", doubt)),
        ],
        "check_reads": [
            ("P5 stale_read", add_event("read", read, version=read["version"] - 1, start=10**6)),
            ("P5 stale_read", add_event("file", file, selector="latest", start=10**6)),
            ("P5 saved_version_not_found", (read, {"status": 404})),
            ("P1 saved_file_not_found", (file, {"status": 404, "body": ""})),
            ("R1 version_changed", add_event("read", read, body="other")),
            ("R1 contributions_missing", (read, {"has_manifest": False})),
            ("R1 wrong_chain", (file, {"name": "chain?first=0", "chain": []})),
            ("R2 wrong_file", (file, {"sha": "other"})),
            ("R2 undocumented_error", (read, {"status": 500})),
            ("R3 wrong_etag", (file, {"etag": '"other"'})),
            (
                "R3 wrong_conditional_response",
                add_event("conditional_read", file, request="planted", is_expected=False),
            ),
            ("C18 latest_without_key_holders", add_event("unrecovered", start=0)),
            ("R6 client_went_back", add_event("client_read", start=10**6, version=0, error=None)),
            ("R22 wrong_approval", (read, {"selector": "approved", "version": 0})),
        ],
        "check_rosters": [
            ("E1 draft_in_effect", (manifest, {"roster_hash": "draft"})),
            ("E2 roster_went_back", offered, (manifest, {"roster_hash": "next"})),
            ("E2 roster_not_activated", offered, published),
            ("E3 revocation_undone", offered, published),
            ("E3 revoked_site_accepted", offered, published),
        ],
        "check_operator_versions": [
            (
                "R11 wrong_version_count",
                *[add_event("version", version, version=10**6 + index, origin="supplied") for index in range(100)],
            )
        ],
    }
    if history.setup["main_share"] < 1:  # A task's exhausted share stops no other task.
        errors["check_rounds"] = [
            entry for entry in errors["check_rounds"] if entry[0] != "C11 opened_after_budget_end"
        ]
        errors |= list_task_errors(history, add_event)
        errors["check_reads"] += list_withholding_errors(history, add_event)
    if history["token_read"]:
        errors |= list_reader_errors(history, add_event)
    for check_name, entries in errors.items():
        for rule, *changes in entries:
            yield check_name, rule, changes


def list_missed_errors(history, results):
    """Returns the number of planted errors, and the rules that missed theirs. results has each check's findings without them."""
    functions, errors, missed = (
        {function.__name__: function for function in results},
        list(list_planted_errors(history)),
        [],
    )
    for check_name, rule, changes in errors:
        original = dict(history)
        for event, fields in changes:
            kind = (event or fields)["kind"]
            history[kind] = [{**other, **fields} if other is event else other for other in history[kind]] + (
                [] if event else [fields]
            )
        function = functions[check_name]
        if not any(finding[0] == rule for finding in set(function(history)) - set(results[function])):
            missed.append(rule)
        history.clear()
        history.update(original)
    return len(errors), missed
