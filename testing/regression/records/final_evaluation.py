"""The budget's last round must evaluate the final model for planned_rounds = 12. The control has 13."""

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

ROUND_COUNT = 13 if IS_CONTROL else 12


def check_final_evaluation():
    generator = random.Random(1)
    for site in range(8):
        wards = [generator.randrange(4) for _ in range(6000)]
        write_csv(
            f"{site}.csv",
            [
                ["mrn", "ward", "readmitted"],
                *(
                    [
                        site * 10000 + index,
                        f"ward{ward}",
                        int(generator.random() < 0.1 + 0.1 * ward),
                    ]
                    for index, ward in enumerate(wards)
                ),
            ],
        )
    write_federation(
        f"""[model]
dimension = 4096
[privacy]
unit = "patient"
epsilon = 20
planned_rounds = {ROUND_COUNT}
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]
[records.evaluation]
held_out_fraction = 0.3""",
        [f'{{ csv = "{site}.csv" }}' for site in range(8)],
    )
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= ROUND_COUNT, 400, "no last version")
        report = run_nareva("model", "report", "federation", "--timeout", 60).stdout
    return (
        "Measured on these weights" in report,
        f"after round {ROUND_COUNT} of {ROUND_COUNT}: {report.splitlines()[0]}",
    )


run_check(check_final_evaluation)
