"""The budget's last round must evaluate the final model, also after `model approve`."""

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

ROUND_COUNT = 4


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
        schedule='period = "45s"',
    )
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= ROUND_COUNT - 2, 600, "no version to approve")
        last_version = ROUND_COUNT
        if not IS_CONTROL:
            output = run_nareva("model", "approve", "federation", ROUND_COUNT - 2, "--timeout", 60).stdout
            if f"Saved version {ROUND_COUNT - 1} " not in output:
                raise RuntimeError(f"the approval did not precede round {ROUND_COUNT - 1}: {output}")
            last_version += 1
        require_within(lambda: get_latest_version(url) >= last_version, 400, "no last version")
        report = run_nareva("model", "report", "federation", "--timeout", 60, check=False)
    if report.returncode not in (0, 2):
        raise RuntimeError(report.stderr)
    message = report.stdout.splitlines()[0] if report.stdout else report.stderr.splitlines()[-1]
    return (
        "Measured on these weights" in report.stdout,
        f"after round {ROUND_COUNT} of {ROUND_COUNT}: {message}",
    )


run_check(check_final_evaluation)
