"""`simulate` must rehearse the model that `up` trains from the same file, also with site weights."""

import json
import random

from harness.commands import (
    IS_CONTROL,
    get_latest_version,
    run_check,
    run_federation,
    run_nareva,
    write_csv,
    write_federation,
)
from harness.scenario import require_within


def write_records(path, generator, is_reversed):
    wards = [generator.randrange(2) for _ in range(3000)]
    write_csv(
        path,
        [
            ["ward", "readmitted"],
            *([f"ward{ward}", int(generator.random() < (0.3 if ward != is_reversed else 0.05))] for ward in wards),
        ],
    )


def check_site_weights():
    generator = random.Random(1)
    site_tables = []
    for site in range(8):
        # At 5 sites the association is reversed, and the federation file gives them a low weight.
        write_records(f"{site}.csv", generator, is_reversed=site < 5)
        weight = 0.05 if site < 5 and not IS_CONTROL else 1
        site_tables.append(f'{{ csv = "{site}.csv", weight = {weight} }}')
    write_records("held-out.csv", generator, is_reversed=False)
    write_federation(
        """[model]
dimension = 4096
[privacy]
epsilon = 500
planned_rounds = 2
[records]
label = "readmitted"
categorical = ["ward"]""",
        site_tables,
    )
    simulated = json.loads(run_nareva("simulate", "federation.toml", "--held-out", "held-out.csv", "--json").stdout)[-1]
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= 2, 600, "no version 2")
        trained = json.loads(
            run_nareva("model", "evaluate", "federation", "held-out.csv", "--json", "--timeout", 60).stdout
        )
    return abs(
        simulated["auc"] - trained["auc"]
    ) < 0.02, f"AUC of simulate {simulated['auc']:.3f}, of up {trained['auc']:.3f}"


run_check(check_site_weights)
