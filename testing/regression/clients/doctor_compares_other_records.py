"""`doctor` must compare the records that the site trains on with the national statistics.

After training, one site imports an export with flipped labels and a weight in grams, from a file other than
`records.csv`. `doctor` must warn of both. Another site has a right export with declared missing values, and must get no
warning. The control imports the first export from `records.csv`, and writes the missing values as empty cells.
"""

import random
from pathlib import Path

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

ROUND_COUNT = 4
TABLES = f"""[privacy]
unit = "patient"
planned_rounds = {ROUND_COUNT}
min_sites = 8
[model]
dimension = 300000
[records]
patient_id = "mrn"
label = "died"
categorical = ["ward"]
numeric = ["weight"]
"""


def write_records(path, seed, *, is_wrong=False, missing_text=None):
    generator = random.Random(seed)
    rows = []
    for index in range(5000):
        ward, weight = generator.randrange(4), generator.randrange(50, 120)
        is_positive = generator.random() < compute_probability(0.3 * ward + 0.02 * weight - 4.3)
        cell = (
            missing_text
            if missing_text is not None and generator.random() < 0.6
            else weight * (1000 if is_wrong else 1)
        )
        rows.append([f"P{seed}x{index}", f"ward{ward}", cell, int(is_positive != is_wrong)])
    write_csv(path, [["mrn", "ward", "weight", "died"], *rows])


def list_comparisons(site):
    lines = [
        line for line in run_nareva("doctor", site, check=False).stdout.splitlines() if "national statistics" in line
    ]
    print(site.name, *lines, sep="\n  ")
    return require_condition(lines, "doctor printed no comparison")


def check_doctor():
    for index in range(8):
        write_records(f"site-{index}.csv", index)
    write_federation(TABLES, [f'{{ csv = "site-{index}.csv" }}' for index in range(8)])
    run_nareva("init", "federation.toml", "federation")
    wrong_site, right_site = (Path(f"federation/nodes/north-site-{index}") for index in range(2))
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= ROUND_COUNT, 400, "the last version")
        export = "site-0.csv" if IS_CONTROL else "new-export.csv"
        write_records(export, 0, is_wrong=True)
        run_nareva("records", "import", wrong_site, *(() if IS_CONTROL else (export,)))
        write_records("site-1.csv", 1, missing_text="" if IS_CONTROL else "999")
        (right_site / "records.toml").write_text("[columns]\nweight = { missing = [999] }\n")
        run_nareva("records", "import", right_site)
        wrong_lines, right_lines = list_comparisons(wrong_site), list_comparisons(right_site)
    snapshot = (wrong_site / "data/records/current/records.csv").read_text()
    require_condition("000," in snapshot.splitlines()[1], "the site's snapshot is not the wrong export")
    failures = [
        f"no warning of column {name} at the site with the wrong export"
        for name in ("died", "weight")
        if not any(line.startswith("WARN") and f'"{name}"' in line for line in wrong_lines)
    ] + [f"at the site with the right export: {line}" for line in right_lines if not line.startswith("OK")]
    return not failures, "; ".join(failures) or "doctor warned only of the wrong export"


run_check(check_doctor)
