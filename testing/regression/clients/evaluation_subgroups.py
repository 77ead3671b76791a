"""The private evaluation must match subgroup values under the column's declared code system."""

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
    write_model,
)
from harness.scenario import require_within

RECORDS = {
    "label": "readmitted",
    "categorical": ["sex", "diagnosis"],
    "code_systems": {"sex": "text", "diagnosis": "icd10"},
}


def check_subgroups():
    third_sex = "X" if IS_CONTROL else "N"
    generator = random.Random(1)
    labels_by_group = {}
    for site in range(8):
        rows = [["mrn", "sex", "diagnosis", "readmitted"]]
        for index in range(6000):
            sex = generator.choices(["F", "M", third_sex], [45, 45, 10])[0]
            diagnosis = generator.choice(["E11.9", "I50.9"])
            label = int(generator.random() < (0.5 if sex == third_sex else 0.1))
            for name in (f"sex = {sex}", f"diagnosis = {diagnosis}"):
                labels_by_group.setdefault(name, []).append(label)
            spelling = diagnosis if IS_CONTROL or site < 2 else diagnosis.replace(".", "")
            rows.append([site * 10000 + index, sex, spelling, label])
        write_csv(f"{site}.csv", rows)
    write_model("initial.safetensors", RECORDS, dimension=4096)
    write_federation(
        f"""[model]
initial = "initial.safetensors"
[privacy]
unit = "patient"
epsilon = 20
planned_rounds = 1
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["sex", "diagnosis"]
code_systems = {{ sex = "text", diagnosis = "icd10" }}
[records.evaluation]
held_out_fraction = 0.5
subgroups = {{ sex = ["F", "M", "{third_sex}"], diagnosis = ["E11.9"] }}""",
        [f'{{ csv = "{site}.csv" }}' for site in range(8)],
    )
    run_nareva("init", "federation.toml", "federation")
    with run_federation("federation") as url:
        require_within(lambda: get_latest_version(url) >= 1, 600, "no version 1")
        groups = json.loads(run_nareva("model", "report", "federation", "--json", "--timeout", 120).stdout)["groups"]
    errors = []
    for group in groups[1:]:
        labels = labels_by_group[group["name"]]
        expected_count, expected_rate = len(labels) / 2, sum(labels) / len(labels)
        rate = group["observed_rate"]
        text = (
            f"{group['name']}: {group['record_count']} records (expected {expected_count:.0f}), "
            f"rate {rate['value']:.3f} +/- {rate['margin']:.3f} (expected {expected_rate:.3f})"
        )
        print(text)
        if (
            abs(group["record_count"] / expected_count - 1) > 0.1
            or abs(rate["value"] - expected_rate) > 3 * rate["margin"]
        ):
            errors.append(text)
    return not errors, "; ".join([f"{len(errors)} of {len(groups) - 1} subgroups are wrong", *errors])


run_check(check_subgroups)
