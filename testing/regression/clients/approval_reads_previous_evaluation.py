"""`model approve N` must refuse weights whose risks the federation has measured as wrong by over 25%.

`main` predicts an outcome of about 10%. The task `next` starts `--from main`, with an outcome of about 50%.
Version N + 1 holds the evaluation of version N's weights. Each version whose measured mean risk is wrong by
over 25%, beyond both 95% intervals, must be refused. In the control, both tasks have the same outcome.
"""

import json
import random
from pathlib import Path
from urllib.parse import urlsplit

from harness.commands import (
    IS_CONTROL,
    compute_probability,
    get_latest_version,
    run_check,
    run_federation,
    run_nareva,
    write_csv,
    write_federation,
)
from harness.scenario import require_condition, require_within, send_request

ROUND_COUNT = 5
RECORDS = """[records]
patient_id = "mrn"
label = "{label}"
categorical = ["ward"]
numeric = ["age"]
[records.evaluation]
held_out_fraction = 0.3
"""
PLAN = f"planned_rounds = {ROUND_COUNT}\nshare = 0.5\n"


def write_records(path, seed, row_count):
    generator = random.Random(seed)
    rows = []
    for index in range(row_count):
        ward, age = generator.randrange(4), generator.randrange(20, 90)
        log_odds = 0.3 * ward + 0.02 * age - 3.9
        labels = [int(generator.random() < compute_probability(log_odds + offset)) for offset in (0, 2.3)]
        rows.append([f"P{seed}x{index}", f"ward{ward}", age, *labels])
    write_csv(path, [["mrn", "ward", "age", "early_return", "any_return"], *rows])


def fetch_json(url, path):
    status, body, _ = send_request(urlsplit(url).port, f"/v1/tasks/next/models/{path}", 20)
    return json.loads(body) if status == 200 else None


def is_miscalibrated(group):
    lower, upper = sorted((group["mean_prediction"], group["observed_rate"]), key=lambda estimate: estimate["value"])
    return 1.25 * (lower["value"] + lower["margin"]) < upper["value"] - upper["margin"]


def check_approvals():
    for index in range(8):
        write_records(f"site-{index}.csv", index, 10000)
    write_records("held-out.csv", 100, 20000)
    tables = f'[privacy]\nunit = "patient"\nmin_sites = 8\n{PLAN}[model]\ndimension = 300000\n'
    write_federation(tables + RECORDS.format(label="early_return"), [f'{{csv = "site-{i}.csv"}}' for i in range(8)])
    label = "early_return" if IS_CONTROL else "any_return"
    Path("next.toml").write_text(f'id = "next"\n[privacy]\n{PLAN}{RECORDS.format(label=label)}')
    run_nareva("init", "federation.toml", "federation")
    run_nareva("task", "join", "federation", "next", "--share", 0.5)
    failures = []
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= ROUND_COUNT, 400, "the last version of main")
        run_nareva("task", "add", "federation", "next.toml", "--from", "main")
        require_within(lambda: fetch_json(url, ROUND_COUNT), 400, "the last version of next")
        for number in range(1, ROUND_COUNT):
            evaluation = require_condition(fetch_json(url, f"{number + 1}/evaluation") or number == 1, "no evaluation")
            task = ("--task", "next")
            local = run_nareva("model", "evaluate", "federation", "held-out.csv", "--version", number, "--json", *task)
            report = json.loads(local.stdout)
            ratio = report["mean_prediction"] * report["record_count"] / report["positive_count"]
            approval = run_nareva("model", "approve", "federation", number, *task, check=False)
            message = [line for line in approval.stderr.splitlines() if "evaluation" in line]
            print(
                f"version {number}: predicted / observed {ratio:.2f}, approve exited with {approval.returncode} {message}"
            )
            if (
                evaluation is not True
                and is_miscalibrated(group := evaluation["groups"][0])
                and not approval.returncode
            ):
                failures.append(
                    f"version {number} was approved, but version {number + 1} has measured its mean risk as"
                    f" {group['mean_prediction']['value']:.3f} at an observed rate of {group['observed_rate']['value']:.3f}"
                )
    return not failures, "; ".join(failures) or "no version with a measured miscalibration was approved"


run_check(check_approvals)
