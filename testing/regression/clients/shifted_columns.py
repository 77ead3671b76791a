"""A row with more fields than the header must get its own score or none, never that of shifted columns."""

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_csv, write_model

HEADER = ["mrn", "age", "creatinine", "readmitted"]


def predict_file(name):
    result = run_nareva("model", "predict", "model.safetensors", name, "--id", "mrn", check=False)
    return result, [(row["mrn"], row["probability"]) for row in parse_csv(result.stdout)]


def check_shifted_columns():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["age", "creatinine"]})
    # The outcome of today's patients is unknown.
    rows = [[1001 + index, 30 + index, 1 + index % 4, "NA" if IS_CONTROL else ""] for index in range(50)]
    write_csv("plain.csv", [HEADER, *rows])
    # The layout of R's write.table(sep = "\t", na = ""): each row starts with a row name, which has no header field.
    write_csv(
        "today.tsv",
        [HEADER, *([index + 1, *row] for index, row in enumerate(rows))],
        delimiter="\t",
    )
    _, expected = predict_file("plain.csv")
    if len(expected) != len(rows):
        raise RuntimeError("plain.csv was not scored")
    result, actual = predict_file("today.tsv")
    wrong = [(left, right) for left, right in zip(expected, actual, strict=False) if right[1] and left != right]
    example = f"; expected {wrong[0][0]}, got {wrong[0][1]}" if wrong else ""
    return (
        not wrong,
        f"exit status {result.returncode}, {len(wrong)} of {len(rows)} rows have a wrong score{example}",
    )


run_check(check_shifted_columns)
