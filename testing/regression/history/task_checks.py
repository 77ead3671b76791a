"""Checks the promises of docs/reference/tasks.md and queries.md, and lists the errors to plant for them."""

import collections
import math

from cluster import CAP, list_records

# A 95% interval's half-width is 1.96 standard deviations, so a correct estimate fails with probability under 1e-11.
HALF_WIDTH_FACTOR = 3.5


def list_withheld_files(versions):
    """Returns (number, name) of the models in each evaluation's version 0 and in its restored copies, which get 403."""
    versions = [version for version in versions if version["task"].startswith("evaluation-")]
    originals = {version["task"]: version["artifacts"] for version in versions if not version["task_version"]}
    return {
        (version["version"], name)
        for version in versions
        for name in ("weights", "optimizer_state")
        if not version["task_version"]
        or version["origin"] == "restored"
        and version["artifacts"][name] == originals.get(version["task"], {}).get(name)
    }


def list_paid_releases(history):
    """A release that never left a site, and whose ledger entry was lost, disclosed nothing and is omitted."""
    sent, lost = history.list_sent_payloads(), {event["node"] for event in history["disk_lost"]}
    rows = {row["payload"]: row for row in history["ledger"] if row["origin"] == "drawn"}
    return [row for row in rows.values() if row["payload"] in sent or row["site"] not in lost]


def check_task_spend(history):
    plans = {event["task"]: event for event in history["task_offered"]}
    plans["main"] = {"share": history.setup["main_share"], "planned_rounds": history.setup["planned_rounds"]}
    openings = {event["round"]: event["t"] for event in reversed(history.list_logs("national", "opened"))}
    releases = collections.defaultdict(list)
    for row in list_paid_releases(history):
        releases[row["site"], row["task"]].append(row)
    for (site, task), rows in releases.items():
        time, label = rows[-1]["t"], f"{site} {task} rounds {[row['round'] for row in rows]}"
        if task not in plans or any(
            site == event["site"] and task.startswith(event["prefix"]) for event in history["rule_missing"]
        ):
            yield "T1 paid_without_rule", time, label
            continue
        if sum(row["cost"] for row in rows) > plans[task]["share"] * CAP * (1 + 1e-9):
            yield "T2 share_exceeded", time, label
        if plans[task]["planned_rounds"] == 1 and len(rows) > 1:
            yield "T3 one_round_task_paid_twice", time, label
    for task, round_number in {(row["task"], row["round"]) for row in history["ledger"] if row["origin"] == "drawn"}:
        changes, time = (
            [event for event in history["task_changed"] if event["task"] == task],
            openings.get(round_number, 0),
        )
        for stop in changes:
            # A failed `task resume` may still take effect later.
            is_resumed = stop["action"] == "pause" and any(
                other["action"] == "resume"
                and other["start"] < time
                and (stop["start"] < other["t"] or other["status"])
                for other in changes
            )
            if stop["action"] != "resume" and not stop["status"] and stop["t"] + 1 < time and not is_resumed:
                yield "T4 stopped_task_opened", time, f"{task} round {round_number}; {stop['action']} at {stop['t']} s"
    for listing in history["task_list"]:
        states = {task["id"]: task["state"] for task in listing["tasks"]}
        if (total := sum(task["committed_share"] for task in listing["tasks"])) > 1 + 1e-9:
            yield "T5 cap_overcommitted", listing["t"], f"the shares add up to {total:.4f}"
        for event in history["task_added"] + history["task_changed"]:
            is_closed = event.get("action") == "close" and not event["status"]
            if event["t"] < listing["start"] and (
                event["task"] not in states or is_closed and states[event["task"]] != "closed"
            ):
                yield "T6 confirmed_change_lost", listing["t"], f"{event['task']} is {states.get(event['task'])}"


def get_highest_seen(observations, time):
    return max((number for seen_time, number in observations if seen_time < time), default=-1)


def check_task_versions(history):
    """A read of a task must reflect every read and addition, of any client, that ended before it started."""
    versions, counts = history.get_versions(), collections.Counter()
    for number in range(len(versions)) if len(versions) == max(versions, default=0) + 1 else ():
        task = versions[number]["task"]
        if versions[number]["task_version"] != counts[task]:
            yield "T7 wrong_task_numbering", versions[number]["t"], f"record {number} of {task}"
        counts[task] = versions[number]["task_version"] + 1
    by_hash, first_seen = {version["hash"]: version for version in versions.values()}, collections.defaultdict(dict)
    for event in history["read"] + history["task_read"] + history["task_added"]:
        version = (
            {"task": event["task"], "task_version": 0} if event["kind"] == "task_added" else by_hash.get(event["hash"])
        )
        if version:
            times = first_seen[version["task"]]
            times[version["task_version"]] = min(event["t"], times.get(version["task_version"], math.inf))
    for event in history["task_read"]:
        task, selector, version = event["task"], event["selector"], by_hash.get(event["hash"], {})
        highest = get_highest_seen(((time, number) for number, time in first_seen[task].items()), event["start"])
        label = (
            f"{event['node']} {task}/{selector} gave {event['status']} {version.get('task_version')} after {highest}"
        )
        if event["status"] == 200 and (
            version.get("task") != task or selector not in ("latest", version["task_version"])
        ):
            yield "T8 wrong_task_version", event["t"], label
        elif event["status"] == 200 and selector == "latest" and version["task_version"] < highest:
            yield "T9 stale_task_read", event["t"], label
        elif event["status"] == 404 and highest >= (0 if selector == "latest" else selector):
            yield "T9 task_version_not_found", event["t"], label
        elif event["status"] not in (0, 200, 404, 503):
            yield "R2 undocumented_error", event["t"], label


def list_result_errors(result, sites, listed_sites):
    """Yields the estimates that differ from the listed sites' records by more than their noise allows."""
    records = {site: list_records(index) if site in listed_sites else [] for index, site in enumerate(sites)}
    if result["site_count"] != len(listed_sites):
        yield f"site_count is {result['site_count']}, expected {len(listed_sites)}"
    if result["kind"] == "evaluation":
        labels = [label for rows in records.values() for label, _ in rows]
        count, rate = (
            next(row for row in result["rows"] if row["statistic"] == name) for name in ("records", "observed_rate")
        )
        # The rate's own interval is mostly sampling error, so its tolerance comes from the count's.
        tolerance = HALF_WIDTH_FACTOR * (count["upper"] - count["lower"]) / 2
        if (
            abs(count["estimate"] - len(labels)) > tolerance
            or abs(rate["estimate"] * len(labels) - sum(labels)) > 3 * tolerance
        ):
            yield f"{count} and {rate}, expected {sum(labels)} of {len(labels)}"
        return
    if not {row["group"] for row in result["rows"] if row["statistic"] == "count"} >= {
        f"site = {site}" for site in sites
    }:
        yield "a site's count is missing"
    for row in result["rows"]:
        stays = [stay for _, stay in records.get(row["group"].removeprefix("site = "), [])]
        if row["statistic"] == "count" or stays:
            expected = len(stays) if row["statistic"] == "count" else sum(stays) / len(stays)
            half_width = (row["upper"] - row["lower"]) / 2
            if row["estimate"] is None or abs(row["estimate"] - expected) > HALF_WIDTH_FACTOR * half_width:
                yield f"{row}, expected {expected}"


def check_task_results(history):
    versions = {version["task"]: version for version in history["version"] if version["task_version"] == 1}
    first_reads = {}
    for event in sorted(history["task_result"], key=lambda event: event["t"]):
        task, label = event["task"], f"{event['node']} {event['task']}"
        if event["status"] == 404 and task in first_reads and first_reads[task]["t"] < event["start"]:
            yield "T10 result_lost", event["t"], label
        elif event["status"] == 200 and first_reads.setdefault(task, event)["result"] != event["result"]:
            yield "T10 result_changed", event["t"], label
    for task, event in first_reads.items():
        listed_sites = {entry["site"] for entry in versions.get(task, {}).get("contributions", ())}
        for detail in list_result_errors(event["result"], history.setup["sites"], listed_sites):
            yield "T11 wrong_result", event["t"], f"{task}: {detail}"


def list_withholding_errors(history, add_event):
    """Returns entries for check_reads: a withheld file that is served, and a 403 for anything else."""
    number, files = 10**6, {"weights": {"sha256": "planted"}}
    evaluation = [
        add_event("task_offered", task="evaluation-planted", t=10**5),
        add_event(
            "version", task="evaluation-planted", version=number, task_version=0, hash="planted", artifacts=files
        ),
    ]
    read = {"node": "planted", "start": 10**6, "selector": number, "name": "weights", "sha": "planted", "etag": None}
    refusal = {**read, "status": 403, "body": '{"reason":"POLICY_VIOLATION"'}
    later_read = add_event("client_read", start=10**5, t=10**5, version=number + 1, error=None)
    conditional = {**refusal, "selector": "latest", "request": "planted", "is_expected": False}
    return [
        (rule, *evaluation, *changes)
        for rule, *changes in (
            ("T12 evaluated_model_served", add_event("file", read, status=200)),
            ("T12 evaluated_model_served", add_event("file", read, status=200, selector="latest")),
            ("R2 undocumented_error", add_event("file", refusal, selector=0)),
            ("R2 undocumented_error", add_event("file", refusal, name="record")),
            ("R2 undocumented_error", add_event("file", refusal, body='{"reason":"OTHER"')),
            ("R2 undocumented_error", add_event("file", refusal, selector="latest"), later_read),
            ("R2 undocumented_error", add_event("file", refusal, selector="latest", start=-1, t=-1)),
            ("R3 wrong_conditional_response", add_event("conditional_read", conditional), later_read),
        )
    ]


def list_task_errors(history, add_event):
    """Returns entries as in planted_errors.py. The history must have a result of a query."""
    results = sorted((event for event in history["task_result"] if event["result"]), key=lambda event: event["t"])
    query = next(event for event in results if event["task"].startswith("query"))
    row = next(row for row in reversed(list_paid_releases(history)) if row["task"] == query["task"])
    version = next(version for version in history["version"] if version["task"] == query["task"] and version["round"])
    initial = next(
        version for version in history["version"] if version["task"] == query["task"] and not version["round"]
    )
    read = {"task": query["task"], "start": 10**6, "node": "planted", "selector": "latest", "status": 200}
    listing, stop = history["task_list"][-1], {"task": query["task"], "status": 0, "start": -9, "t": -9}
    share = next(event["share"] for event in history["task_offered"] if event["task"] == query["task"])
    second_release = add_event("ledger", row, payload="other", receipt=1)
    first_results = {event["task"].split("-")[0]: event["task"] for event in results}
    # A result must differ from the truth if the manifest lists one site in place of another.
    wrong_lists = [
        (other, {"contributions": other["contributions"][:-1] + [{"site": "other"}]})
        for other in history["version"]
        if other["task"] in first_results.values() and other["round"]
    ]
    return {
        "check_task_spend": [
            ("T1 paid_without_rule", add_event("rule_missing", site=row["site"], prefix="query")),
            (
                "T2 share_exceeded",
                add_event("ledger", row, payload="other", receipt=1, cost=1.001 * share * CAP - row["cost"]),
            ),
            ("T3 one_round_task_paid_twice", second_release),
            ("T4 stopped_task_opened", add_event("task_changed", stop, action="close")),
            (
                "T5 cap_overcommitted",
                add_event("task_list", start=-99, tasks=[{**listing["tasks"][0], "committed_share": 1.001}]),
            ),
            ("T6 confirmed_change_lost", add_event("task_added", task="other", t=0)),
            ("T6 confirmed_change_lost", add_event("task_changed", stop, task="main", action="close")),
        ],
        "check_task_versions": [
            ("T7 wrong_task_numbering", (version, {"task_version": 2})),
            ("T8 wrong_task_version", add_event("task_read", read, task="main", hash=version["hash"])),
            ("T9 stale_task_read", add_event("task_read", read, hash=initial["hash"])),
            ("T9 task_version_not_found", add_event("task_read", read, status=404, hash="")),
        ],
        "check_task_results": [
            ("T10 result_lost", add_event("task_result", read, status=404, result=None)),
            ("T10 result_changed", add_event("task_result", read, result={**query["result"], "round": 0})),
            *[("T11 wrong_result", change) for change in wrong_lists],
        ],
    }
