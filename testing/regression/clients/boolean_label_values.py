"""Boolean words must be equal as labels, whichever of them positive_values and negative_values use."""

from harness.commands import IS_CONTROL, run_check, run_nareva, write_csv, write_model


def check_boolean_labels():
    configured, exported = (["FALSE", "TRUE"], ["F", "T"]) if IS_CONTROL else (["F", "T"], ["FALSE", "TRUE"])
    write_model(
        "model.safetensors",
        {
            "label": "readmitted",
            "negative_values": configured[:1],
            "positive_values": configured[1:],
            "numeric": ["age"],
        },
    )
    write_csv(
        "labelled.csv",
        [
            ["mrn", "age", "readmitted"],
            *([index, 20 + index % 70, exported[index % 2]] for index in range(100)),
        ],
    )
    result = run_nareva("model", "evaluate", "model.safetensors", "labelled.csv", check=False)
    return result.returncode == 0, f"exit status {result.returncode} {result.stderr.strip()}"


run_check(check_boolean_labels)
