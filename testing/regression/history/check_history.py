"""Checks a history of testing/regression/history/run.py against the promises as written, and classifies wasted releases.

Usage: check_history.py HISTORY [--verbose]. It shares no code with history/check.py. Each check yields (is_valid, detail)
for every event that it examines, and must report an error that is planted in a copy of the history.
It excuses no documented limit, so read each violation. The recorder must add `period_s` and `deadline_s` to the event
`setup`, and an event `processes` whose field `sites` maps each site process to its ids.
"""

import bisect
import collections
import copy
import datetime
import itertools
import json
import math
import sys

EPSILON, DELTA, FLOOR_FRACTION, ROUND_WINDOW = 1e6, 1e-6, 0.4, 128
CAP = 1e12 * max(
    (EPSILON - math.log(1 - 1 / alpha) + math.log(alpha * DELTA) / (alpha - 1)) / alpha
    for alpha in (1 + 10 ** (step / 5000) for step in range(-25000, 15000))
)
DOCUMENTED_REASONS = {
    "REGION_TOO_SMALL",
    "BELOW_FLOOR",
    "BUDGET_EXHAUSTED",
    "TOO_FEW_KEY_HOLDERS",
    "TOO_FEW_REGIONS",
    "DEADLINE_MISSED",
    "PAYLOAD_LOST",
    "INVALID_SHARES",
    "INTEGRITY_FAILURE",
}


class History:
    def __init__(self, events):
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.setup = self.events["setup"][0]
        self.versions = {version["version"]: version for version in reversed(self.events["version"])}
        self.saved = {version["round"]: version for version in self.versions.values() if version["round"]}
        self.releases = {}
        for row in self.events["ledger"]:
            if row["origin"] == "drawn":
                known = self.releases.setdefault(row["payload"], dict(row))
                known["receipt"] |= row["receipt"]
                known["paid_at"] = (
                    datetime.datetime.fromisoformat(row["recorded_at"]).timestamp() - self.setup["start_wall_time"]
                )
        self.openings = self.find_first_times("national", "opened")
        self.task_by_round = {row["round"]: row["task"] for row in self.releases.values()}

    def list_logs(self, prefix, step):
        logs = (event for event in self.events["log"] if event["step"] == step and event["node"].startswith(prefix))
        return sorted(logs, key=lambda event: event["t"])

    def find_first_times(self, prefix, step):
        return {event["round"]: event["t"] for event in reversed(self.list_logs(prefix, step))}

    def is_listed(self, row):
        entries = self.saved.get(row["round"], {}).get("contributions", ())
        return any(entry["payload_sha256"] == row["payload"] for entry in entries)

    def list_faults(self, site, start, end):
        """Returns the faults in [start, end] of the site's own process, and those of any other node."""
        process = next(name for name, sites in self.events["processes"][0]["sites"].items() if site in sites)
        own, other = [], []
        for fault in self.events["site_outage"] + self.events["region_outage"] + self.events["fault"]:
            is_restart = fault.get("mode") == "kill" or fault.get("name") == "lose_ledger"
            if fault.get("name") in ("site_outage", "lose_region", "interrupt_combination"):
                continue
            if fault["t"] <= end and fault.get("end", end) + (25 if is_restart else 3) >= start:
                is_own = process in (fault.get("node"), *fault.get("nodes", ())) or (
                    fault.get("region") == site[0] and fault["mode"] == "with_sites"
                )
                name = fault.get("name") or fault["kind"]
                target = fault.get("node") or fault.get("region") or ",".join(fault["nodes"][:1])
                duration = fault.get("end", end) - fault["t"]
                (own if is_own else other).append(
                    f"{name}:{target}:{fault.get('mode')}@{fault['t']:.0f}+{duration:.0f}"
                )
        return own, other


def check_chain(history):
    for version in history.events["version"]:
        number, previous = version["version"], history.versions.get(version["version"] - 1)
        yield (
            history.versions[number]["hash"] == version["hash"]
            and (not number or previous is not None and previous["hash"] == version["previous_hash"]),
            f"version {number}",
        )
    for event in history.events["final_read"]:
        yield not event["unreadable"], f"{event['node']} lacks {event['unreadable']}"
    for command in history.events["command"]:
        if command["arguments"][0] == "audit":
            yield not command["status"], command["output"][-300:]


def check_sums(history):
    """The test trainer adds 1 to the coordinate of (round, site), so a step of the weights is the list's indicator."""
    sites, weights = history.setup["sites"], {event["sha"]: event["values"] for event in history.events["weights"]}
    numbers = {(version["task"], version["task_version"]): version for version in history.versions.values()}
    failed = {row["payload"] for row in history.releases.values() if row["training"] in "FO"}
    for version in history.saved.values():
        parent = numbers.get((version["task"], version["task_version"] - 1))
        if not parent or "contributions" not in version or not version["task"].startswith(("main", "own-")):
            continue
        after, before = (weights.get(each["artifacts"]["weights"]["sha256"]) for each in (version, parent))
        if after and before:
            offset = version["round"] % ROUND_WINDOW * max(32, len(sites))
            expected = collections.Counter(
                offset + sites.index(entry["site"])
                for entry in version["contributions"]
                if entry["payload_sha256"] not in failed
            )
            wrong = [index for index in range(len(after)) if round(after[index] - before[index]) != expected[index]]
            yield not wrong and max(expected.values()) == 1, f"round {version['round']}: coordinates {wrong[:5]}"


def check_query_counts(history):
    results = {event["task"]: event["result"] for event in history.events["task_result"] if event["result"]}
    for event in history.events["task_result"]:
        if event["result"]:
            yield event["result"] == results[event["task"]], f"{event['task']} has two results"
    for version in history.saved.values():
        if version["task"].startswith("query") and version["task"] in results and "contributions" in version:
            listed = {entry["site"] for entry in version["contributions"]}
            for row in results[version["task"]]["rows"]:
                site = row["group"].removeprefix("site = ")
                if row["statistic"] == "count" and site in history.setup["sites"]:
                    expected = (40 + history.setup["sites"].index(site)) * (site in listed)
                    yield abs(row["estimate"] - expected) < 1, f"{version['task']} {row}, expected {expected}"


def check_sum_sizes(history):
    for version in history.saved.values():
        sizes = collections.Counter(entry["region"] for entry in version.get("contributions", ()))
        yield not sizes or min(sizes.values()) >= 8 and sizes.total() >= version["privacy"]["floor"], f"{sizes}"
    has_moved_sites = any("--move" in command["arguments"] for command in history.events["command"])
    for event in history.events["payload"]:  # An id starts with the site's first region.
        sizes = collections.Counter(has_moved_sites or site[0] for site in set(event["sites"]))
        is_upload = len(event["sites"]) == 1 and event["group"] != "national"
        yield 0.4 < event["spread"] < 0.6 and (is_upload or min(sizes.values()) >= 8), f"{event}"


def check_ledgers(history):
    sent = {event["sha"] for event in history.events["payload"]}
    sent |= {payload for payload, row in history.releases.items() if row["receipt"] or history.is_listed(row)}
    for event in history.events["payload"]:
        if len(event["sites"]) == 1:
            yield event["is_paid"] is not False and event["sha"] in history.releases, f"unrecorded {event}"
    for site in history.setup["sites"]:
        rows = sorted((row for row in history.releases.values() if row["site"] == site), key=lambda row: row["round"])
        assumed = [row for row in history.events["ledger"] if row["site"] == site and row["origin"] == "assumed"]
        sent_total, drawn_total, last_round = 0, 0, 0
        for row in rows:
            drawn_total += row["cost"]
            sent_total += row["cost"] * (row["payload"] in sent)
            is_second = row["round"] == last_round and row["payload"] in sent
            last_round = row["round"] if row["payload"] in sent else last_round
            yield (
                not is_second and sent_total <= row["total"] <= CAP and (row["total"] <= drawn_total or bool(assumed)),
                f"{site} round {row['round']}: total {row['total']}, sent {sent_total}, drawn {drawn_total}",
            )


def check_reads(history):
    by_hash = {version["hash"]: version for version in history.versions.values()}
    reads = [
        (event, by_hash.get(event["hash"]), event.get("task"))
        for event in history.events["read"] + history.events["task_read"] + history.events["client_read"]
    ]
    maxima = {}
    for task in {task for _, _, task in reads}:
        pairs = sorted(
            (event["t"], version["task_version" if task else "version"])
            for event, version, _ in reads
            if version and task in (None, version["task"])
        )
        maxima[task] = [time for time, _ in pairs], [-1, *itertools.accumulate((pair[1] for pair in pairs), max)]
    for event, version, task in reads:
        selector, status = event.get("selector", "latest"), event.get("status", 200 if version else 503)
        highest = maxima[task][1][bisect.bisect_left(maxima[task][0], event["start"])]
        number = version and version["task_version" if task else "version"]
        if selector == "latest" and status == 200:
            yield version is not None and number >= highest and task in (None, version["task"]), f"{event}"
        elif isinstance(selector, int) and status == 200:
            yield number == selector and task in (None, version["task"]), f"{event}"
        elif status == 404 and (selector == "latest" or isinstance(selector, int)):
            yield highest < (0 if selector == "latest" else selector), f"{event} after {highest}"


def describe_release(history, row):
    end = history.saved.get(row["round"], {}).get("t", row["paid_at"] + 30)
    own, other = history.list_faults(row["site"], history.openings.get(row["round"], 0), end)
    return own, f"{row['site']} round {row['round']} paid at {row['paid_at']:.1f} own={own} other={other}"


def check_receipts(history):
    """B7: a saved round lists every holder of a receipt. No region is excused."""
    for row in history.releases.values():
        if row["receipt"] and "contributions" in history.saved.get(row["round"], {}):
            yield history.is_listed(row), describe_release(history, row)[1]


def check_healthy_payers(history):
    """B7, C7: a site without a fault of its own is listed in every round for which it paid."""
    for row in history.releases.values():
        own, detail = describe_release(history, row)
        if not own and row["round"] <= max(history.saved):
            yield (
                history.is_listed(row) or "contributions" not in history.saved.get(row["round"], {"contributions": 1}),
                detail,
            )


def check_healthy_sites(history):
    """C7: a saved round lists every site without a fault of its own, even if it has not paid."""
    for number, version in history.saved.items():
        if "contributions" in version and number > 2:
            listed = {entry["site"] for entry in version["contributions"]}
            # The last site has no rule for queries.
            for site in history.setup["sites"][: -1 if version["task"].startswith("query") else None]:
                own, other = history.list_faults(site, history.openings.get(number, 0), version["t"])
                if not own:
                    yield site in listed, f"{site} round {number} other={other}"


def check_payment_times(history):
    """P9: nobody pays 2 s after the national seal or refusal, or after the refusal of its region."""
    ends = [history.find_first_times("national", step) for step in ("sealed", "refused")]
    omissions = {
        (event["round"], event["detail"][0]): event["t"] for event in history.list_logs("national", "left out")[::-1]
    }
    for row in history.releases.values():
        end = min(
            *(times.get(row["round"], math.inf) for times in ends),
            omissions.get((row["round"], row["site"][0]), math.inf),
        )
        yield row["paid_at"] < end + 2, f"{row['site']} round {row['round']} paid {row['paid_at'] - end:.1f} s late"


def check_round_outcomes(history):
    refusals = {event["round"]: event["detail"] for event in history.list_logs("national", "refused")}
    for number in history.openings:
        if number < max(history.saved) and not history.events["group_lost"]:
            reason = refusals.get(number, "none").split()[0]
            yield (number in history.saved) != (reason in DOCUMENTED_REASONS), f"round {number}: {refusals.get(number)}"
    for manifest in history.events["manifest"]:
        yield (
            manifest["floor"] == max(8, math.ceil(FLOOR_FRACTION * manifest["checked_in"] - 1e-9)),
            f"{manifest}"[:200],
        )


def check_progress(history):
    """P8: 2 periods and the deadline, without any of the stated waits."""
    times = sorted(version["t"] for version in history.saved.values())
    for start, end in itertools.pairwise(times):
        yield end - start <= 2 * history.setup["period_s"] + history.setup["deadline_s"], f"{start:.0f} to {end:.0f} s"


def check_pauses(history):
    def get_target(command):
        return command["arguments"][-1] if command["arguments"][0] == "task" else None

    def list_commands(*actions):
        return [
            each for each in history.events["command"] if each["arguments"][get_target(each) is not None] in actions
        ]

    for stop in (command for command in list_commands("pause", "close") if not command["status"]):
        resumptions = [each for each in list_commands("resume") if get_target(each) == get_target(stop)]
        end = min((each["start"] for each in resumptions if each["t"] > stop["start"]), default=math.inf)
        opened = [
            number
            for number, time in history.openings.items()
            if stop["t"] < time < end
            and (task := history.task_by_round.get(number, "query"))
            and (task == get_target(stop) or not get_target(stop) and not task.startswith(("query", "evaluation")))
        ]
        yield not opened, f"{stop['arguments']} at {stop['t']}: rounds {opened}"


def check_committed_shares(history):
    """T1, T2: a task's committed share covers what any site has paid for it."""
    for listing in history.events["task_list"]:
        for task in listing["tasks"]:
            spends = collections.Counter()
            for row in history.releases.values():
                spends[row["site"]] += row["cost"] * (row["task"] == task["id"] and row["paid_at"] < listing["start"])
            yield (
                max(spends.values()) / CAP <= task["committed_share"] + 1e-6,
                f"{task}; spent {max(spends.values()) / CAP}",
            )


def check_task_turns(history):
    """T5: between two rounds of a task that is always due, no other task has two."""
    stops = [each["t"] for each in history.events["command"] if "pause" in each["arguments"][:2]]
    numbers = sorted(history.task_by_round)
    for task in set(history.task_by_round.values()) if history.setup["main_share"] < 1 else ():
        for first, second in itertools.pairwise(number for number in numbers if history.task_by_round[number] == task):
            between = [history.task_by_round.get(number, f"unpaid {number}") for number in range(first + 1, second)]
            start, end = history.openings.get(first, 0), history.openings.get(second, math.inf)
            if not any(start - 5 < time < end for time in stops):
                yield len(set(between)) == len(between), f"{task} waited from round {first} to {second} for {between}"


def plant_error(history, name):
    """Changes `history` so that the check `name` must report one more violation."""
    events = history.events
    weights = {event["sha"]: event for event in events["weights"]}
    version = max(
        (
            each
            for each in history.saved.values()
            if each["task"] == "main" and each["round"] < max(history.saved) and "contributions" in each
        ),
        key=lambda each: (each["site_count"], each["round"]),
    )
    rows = [row for row in history.releases.values() if row["round"] == version["round"] and row["receipt"]]
    row = next(row for row in rows if not describe_release(history, row)[0])
    if name == "check_chain":
        version["previous_hash"] = "planted"
    elif name == "check_sums":
        weights[version["artifacts"]["weights"]["sha256"]]["values"][5] += 1
    elif name == "check_query_counts":
        next(
            each
            for each in history.saved.values()
            if each["task"].startswith("query")
            and any(event["task"] == each["task"] and event["result"] for event in events["task_result"])
        )["contributions"].pop()
    elif name == "check_sum_sizes":
        del version["contributions"][7:]
    elif name == "check_ledgers":
        history.releases["planted"] = {**row, "payload": "planted"}
    elif name == "check_reads":
        events["read"].append({"selector": "latest", "status": 200, "hash": version["hash"], "start": 1e6, "t": 1e6})
    elif name in ("check_receipts", "check_healthy_payers", "check_healthy_sites"):
        version["contributions"] = [entry for entry in version["contributions"] if entry["site"] != row["site"]]
    elif name == "check_payment_times":
        row["paid_at"] = version["t"] + 2.1
    elif name == "check_round_outcomes":
        events["manifest"][-1]["floor"] -= 1
    elif name == "check_progress":
        history.saved[max(history.saved)]["t"] += 2 * history.setup["period_s"] + history.setup["deadline_s"]
    elif name == "check_pauses":
        events["command"].append(
            {"arguments": ["task", "close", "federation", "main"], "status": 0, "start": 1e6, "t": 0}
        )
    elif name == "check_committed_shares":
        events["task_list"][-1]["tasks"][0]["committed_share"] = 0
    elif name == "check_task_turns":
        history.task_by_round.update({10**4: "planted", 10**4 + 1: "other", 10**4 + 2: "other", 10**4 + 3: "planted"})
        events["command"].clear()


def main():
    with open(sys.argv[1]) as file:
        history = History(json.loads(line) for line in file)
    is_broken = False
    for name, check in [(name, value) for name, value in globals().items() if name.startswith("check_")]:
        results = list(check(history))
        violations, detection = [detail for is_valid, detail in results if not is_valid], "not applicable"
        if results:
            planted = copy.deepcopy(history)
            plant_error(planted, name)
            detection = "caught" if sum(not is_valid for is_valid, _ in check(planted)) > len(violations) else "MISSED"
        print(f"{name:24} events={len(results):6} violations={len(violations):4} planted error: {detection}")
        for detail in violations[: 60 if "--verbose" in sys.argv else 3]:
            print("    " + detail[:400])
        is_broken |= bool(violations)
    wasted = collections.Counter(
        (
            "round saved" if row["round"] in history.saved else "round refused",
            "own fault" if describe_release(history, row)[0] else "no own fault",
        )
        for row in history.releases.values()
        if not history.is_listed(row) and row["round"] <= max(history.saved)
    )
    moves = {
        (event["round"], event["step"], event["detail"])
        for event in history.events["log"]
        if event["step"].startswith("region") and event["node"].startswith("national")
    }
    print(
        f"versions={len(history.versions)} releases={len(history.releases)} moves={len(moves)} faults={len(history.events['fault'])} wasted={dict(wasted)}"
    )
    return int(is_broken)


if __name__ == "__main__":
    sys.exit(main())
