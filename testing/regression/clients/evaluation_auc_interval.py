"""The 95% interval of the private evaluation's AUC must cover the AUC of the same weights."""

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
from harness.scenario import require_within


def check_auc_interval():
    # With 6 rounds the model's calibration slope falls below 2.
    round_count = 6 if IS_CONTROL else 3
    generator = random.Random(1)
    header, pooled = ["mrn", "ward", "readmitted"], []
    for site in range(8):
        wards = [generator.randrange(10) for _ in range(20000)]
        rows = [
            [
                site * 100000 + index,
                f"ward{ward}",
                int(generator.random() < compute_probability(-0.75 + 0.15 * (ward - 4.5))),
            ]
            for index, ward in enumerate(wards)
        ]
        write_csv(f"{site}.csv", [header, *rows])
        pooled += rows
    write_csv("pooled.csv", [header, *pooled])
    write_federation(
        f"""[model]
dimension = 4096
[privacy]
unit = "patient"
epsilon = 8
planned_rounds = {round_count}
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]
[records.evaluation]
held_out_fraction = 0.5""",
        [f'{{ csv = "{site}.csv" }}' for site in range(8)],
    )
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= round_count, 900, "no last version")
        report = json.loads(run_nareva("model", "report", "federation", "--json", "--timeout", 60).stdout)
        exact = json.loads(
            run_nareva("model", "evaluate", "federation", "pooled.csv", "--json", "--timeout", 60).stdout
        )
    if report["gradient_rounds_since"]:
        raise RuntimeError("the report is for earlier weights")
    auc = report["groups"][0]["auc"]
    holds = auc is None or abs(auc["value"] - exact["auc"]) <= auc["margin"] + exact["auc_margin"]
    return holds, (
        f"report {auc}; evaluate {exact['auc']:.4f} +/- {exact['auc_margin']:.4f}, "
        f"calibration slope {exact['calibration_line']['slope']:.2f}"
    )


run_check(check_auc_interval)
