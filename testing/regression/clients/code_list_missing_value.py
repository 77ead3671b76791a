"""R's missing value NA inside a code list must not become a code. Also runs the ONNX export if onnxruntime is installed.

Encodings 2 and 3 were trained with NA as a code. They must keep their scores, warn of it, and agree with ONNX.
"""

import re

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_csv, write_federation, write_model

RECORDS = {
    "label": "readmitted",
    "code_lists": ["diagnoses"],
    "code_systems": {"diagnoses": "icd10"},
}
OLD_ENCODINGS = [2, 3]
OLD_SCORES = [0.14064482, 0.12266218, 0.12266218]  # Those of 0.3.0, under both.


def find_default_encoding() -> int:
    write_csv("site.csv", [["readmitted", "diagnoses"], [0, "I10"], [1, "E11.9"]])
    write_federation('[records]\nlabel = "readmitted"\ncode_lists = ["diagnoses"]', ['{ csv = "site.csv" }'] * 8)
    run_nareva("init", "federation.toml", "federation")
    return int(re.search(r'"encoding":\s*(\d+)', run_nareva("roster", "inspect", "federation/roster").stdout)[1])


def compute_onnx_probability(model_path: str, codes: list[str]) -> float | None:
    try:
        import numpy
        import onnxruntime
    except ImportError:
        return None
    run_nareva("model", "export", model_path, "today.csv", "-o", f"{model_path}.onnx")
    session = onnxruntime.InferenceSession(f"{model_path}.onnx")
    return float(session.run(None, {"diagnoses": numpy.array([codes], dtype=object)})[0][0, 0])


def check_encoding(encoding: int, is_default: bool, marker: str) -> tuple[bool, str]:
    name = f"{'default' if is_default else 'old'} encoding {encoding}"
    model_path = name.replace(" ", "-") + ".safetensors"
    write_model(model_path, {**RECORDS, "encoding": encoding})
    result = run_nareva("model", "predict", model_path, "today.csv")
    print(f"{name}: stderr {result.stderr!r}")
    scores = [float(row["probability"]) for row in parse_csv(result.stdout)]
    onnx = compute_onnx_probability(model_path, ["I10", "E11.9", marker])
    if is_default or IS_CONTROL:
        holds = scores == [scores[0]] * 3
    else:
        holds = scores == OLD_SCORES and bool(re.search(r'line 3\b.*"diagnoses"', result.stderr))
    holds &= onnx is None or abs(onnx - scores[1]) <= 1e-6
    return (
        holds,
        f"{name} {'holds' if holds else 'fails'}: predict without {marker} {scores[0]}, with it {scores[1:]}, ONNX {onnx}",
    )


def check_missing_value() -> tuple[bool, str]:
    marker = "NaN" if IS_CONTROL else "NA"
    write_csv(
        "today.csv",
        [
            ["mrn", "diagnoses"],
            [1, "I10;E11.9"],
            [2, f"I10;E11.9;{marker}"],
            [3, f'c("I10", "E11.9", {marker})'],
        ],
    )
    results = [check_encoding(find_default_encoding(), True, marker)]
    results += [check_encoding(encoding, False, marker) for encoding in OLD_ENCODINGS]
    return all(holds for holds, _ in results), "; ".join(summary for _, summary in results)


run_check(check_missing_value)
