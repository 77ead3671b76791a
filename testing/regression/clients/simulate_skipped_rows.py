"""`simulate` must list skipped rows, or reject the file, if it drops every positive record of the sites."""

import json
import random

from harness.commands import IS_CONTROL, run_check, run_nareva, write_csv, write_federation


def write_records(path, generator, positive_label):
    wards = [generator.randrange(2) for _ in range(2000)]
    write_csv(
        path,
        [
            ["mrn", "ward", "readmitted"],
            *(
                [
                    index,
                    f"ward{ward}",
                    positive_label if generator.random() < 0.1 + 0.3 * ward else "0",
                ]
                for index, ward in enumerate(wards)
            ),
        ],
    )


def check_warnings():
    generator = random.Random(1)
    for site in range(8):
        write_records(f"{site}.csv", generator, "1" if IS_CONTROL else "readmitted")
    write_records("held-out.csv", generator, "1")
    write_federation(
        """[model]
dimension = 4096
[privacy]
unit = "patient"
planned_rounds = 3
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["ward"]""",
        [f'{{ csv = "{site}.csv" }}' for site in range(8)],
    )
    result = run_nareva("simulate", "federation.toml", "--held-out", "held-out.csv", "--json", check=False)
    if ".csv" in result.stderr:
        return not IS_CONTROL, "stderr names a file: " + result.stderr.splitlines()[-1]
    ratio = json.loads(result.stdout)[-1]["predicted_over_observed"]
    return (
        ratio > 0.5,
        f"exit status {result.returncode}, no warning, predicted/observed {ratio:.3f}",
    )


run_check(check_warnings)
