"""`model predict` must score every line of a tab-separated export from its own cells, or warn."""

from pathlib import Path

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_model


def predict_risks(notes):
    lines = [
        "mrn\tnote\tcreatinine",
        *(f"{101 + index}\t{note}\t{1 + 2 * index}" for index, note in enumerate(notes)),
    ]
    Path("today.tsv").write_text("\n".join(lines) + "\n")
    result = run_nareva("model", "predict", "model.safetensors", "today.tsv", "--id", "mrn", check=False)
    return {row["mrn"]: row["probability"] for row in parse_csv(result.stdout)}, result


def check_stray_quotes():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["creatinine"]})
    expected, _ = predict_risks(["stable"] * 5)
    if len(expected) != 5:
        raise RuntimeError(f"the plain file gave {expected}")
    quote = "" if IS_CONTROL else '"'
    actual, result = predict_risks(["stable", f"{quote}feels dizzy", "stable", 'wound 2"', "stable"])
    has_warning = "today.tsv" in result.stderr
    return actual == expected or has_warning, (
        f"exit status {result.returncode}; warning: {has_warning}; missing {sorted(expected.keys() - actual.keys())}; "
        f"patient 102 gets {actual.get('102')} (own risk {expected['102']}, that of patient 104 {expected['104']})"
    )


run_check(check_stray_quotes)
