"""The 95% intervals that `evaluate` prints for the calibration slope must cover the exact slope.

A built-in model is evaluated several times on all records, in 20 subgroups of about 4,000 records with an outcome
rate of 11%. The exact slopes come from `model evaluate` on the pooled records. The control has epsilon 30, not 3.
"""

import json
import random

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
from harness.scenario import require_condition, require_within

ROUND_COUNT = 5
EVALUATION_COUNT = 8
EVALUATION_SHARE = 0.1
GROUPS = [f"g{index}" for index in range(20)]
MIN_COVERAGE = 0.85
HEADER = ["mrn", "group", "ward", "age", "died"]
TABLES = f"""[privacy]
unit = "patient"
epsilon = {30 if IS_CONTROL else 3}
planned_rounds = {ROUND_COUNT}
share = 0.2
min_sites = 8
[model]
dimension = 300000
[records]
patient_id = "mrn"
label = "died"
categorical = ["ward"]
numeric = ["age"]
"""


def create_rows(seed, row_count):
    generator = random.Random(seed)
    rows = []
    for index in range(row_count):
        ward, age = generator.randrange(4), generator.randrange(20, 90)
        is_positive = generator.random() < compute_probability(0.3 * ward + 0.025 * age - 4.05)
        rows.append([f"P{seed}x{index}", generator.choice(GROUPS), f"ward{ward}", age, int(is_positive)])
    return rows


def check_coverage():
    tables = [create_rows(index, 10000) for index in range(8)]
    for index, rows in enumerate(tables):
        write_csv(f"site-{index}.csv", [HEADER, *rows])
    write_csv("pooled.csv", [HEADER, *(row for rows in tables for row in rows)])
    write_federation(TABLES, [f'{{ csv = "site-{index}.csv" }}' for index in range(8)])
    run_nareva("init", "federation.toml", "federation")
    run_nareva("task", "join", "federation", "check-*", "--share", EVALUATION_SHARE)
    intervals = []
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= ROUND_COUNT, 400, "the last version")
        exact = json.loads(
            run_nareva("model", "evaluate", "federation", "pooled.csv", "--by", "group", "--json").stdout
        )
        slopes = {f"group = {each['value']}": each["calibration_line"]["slope"] for each in exact["subgroups"]}
        options = (
            "--all-records",
            "--against",
            ROUND_COUNT - 2,
            "--by",
            "group=" + ",".join(GROUPS),
            "--yes",
            "--json",
        )
        for index in range(EVALUATION_COUNT):
            terms = ("--id", f"check-{index}", "--share", EVALUATION_SHARE, "--record-limit", 2)
            result = json.loads(run_nareva("evaluate", "federation", ROUND_COUNT, *terms, *options).stdout)
            intervals += [
                (row["lower"], row["upper"], slopes[row["group"]])
                for row in result["rows"]
                if row["statistic"] == "calibration_slope" and row["group"] in slopes and row["estimate"] is not None
            ]
    require_condition(len(intervals) >= 30, f"only {len(intervals)} intervals were printed")
    misses = [each for each in intervals if not each[0] <= each[2] <= each[1]]
    for lower, upper, slope in misses:
        print(f"interval {lower:.2f} to {upper:.2f}, exact slope {slope:.2f}")
    narrow = [each for each in intervals if each[1] - each[0] < 1.5]
    return len(misses) <= (1 - MIN_COVERAGE) * len(intervals), (
        f"{len(intervals) - len(misses)} of {len(intervals)} intervals cover the exact slope;"
        f" {sum(each not in misses for each in narrow)} of the {len(narrow)} that are narrower than 1.5 do"
    )


run_check(check_coverage)
