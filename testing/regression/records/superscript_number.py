"""A power of ten with a superscript exponent must be read as that power, or make the row invalid."""

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_csv, write_model


def check_superscript():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["colony_count"]})
    cells = [">1e5", "1e9"] if IS_CONTROL else [">10⁵", "10⁹"]
    write_csv(
        "today.csv",
        [["mrn", "colony_count"], *enumerate([*cells, ">100000", "1000000000", ">105", "109"], 1)],
    )
    result = run_nareva("model", "predict", "model.safetensors", "today.csv")
    scores = [row["probability"] for row in parse_csv(result.stdout)]
    holds = all(actual in ("", expected) for actual, expected in zip(scores[:2], scores[2:4], strict=False))
    return holds, (
        f"{cells} score {scores[:2]}; their values {scores[2:4]}; >105 and 109 {scores[4:]}; "
        f"warning: {'line 2' in result.stderr}"
    )


run_check(check_superscript)
