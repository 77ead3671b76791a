"""With labels + and -, a row without a label must be skipped, not counted as negative."""

import json

from harness.commands import IS_CONTROL, run_check, run_nareva, write_csv, write_model


def check_missing_labels():
    positive, negative = ("pos", "neg") if IS_CONTROL else ("+", "-")
    write_model(
        "model.safetensors",
        {
            "label": "culture",
            "positive_values": [positive],
            "negative_values": [negative],
            "numeric": ["age"],
        },
    )
    labels = [positive] * 300 + [negative] * 620 + ["", "NA", "?", "null"] * 20
    write_csv(
        "labelled.csv",
        [
            ["mrn", "age", "culture"],
            *([index, 20 + index % 70, label] for index, label in enumerate(labels)),
        ],
    )
    result = run_nareva("model", "evaluate", "model.safetensors", "labelled.csv", "--json")
    record_count = json.loads(result.stdout)["record_count"]
    return (
        record_count == 920,
        f"920 labelled rows, record_count {record_count}, warning: {'skipped' in result.stderr}",
    )


run_check(check_missing_labels)
