"""A patient's row must be scored although an unused first column starts with a word such as Total or Median."""

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_csv, write_model

PROCEDURES = [
    "Appendectomy",
    "Total hip replacement",
    "Median sternotomy",
    "Gastrectomy total",
    "ALL induction",
]


def check_procedures():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["age", "creatinine"]})
    rows = [
        ["procedure", "mrn", "age", "creatinine"],
        *([procedure, 1001 + index, 60, 1.2] for index, procedure in enumerate(PROCEDURES)),
    ]
    write_csv("today.csv", [row[1:] + row[:1] for row in rows] if IS_CONTROL else rows)
    scores = parse_csv(run_nareva("model", "predict", "model.safetensors", "today.csv", "--id", "procedure").stdout)
    omitted = [name for name in PROCEDURES if name not in {score["procedure"] for score in scores}]
    return (
        not omitted,
        f"{len(omitted)} of {len(PROCEDURES)} patients have no output row: {omitted}",
    )


run_check(check_procedures)
