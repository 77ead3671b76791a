"""ONNX must match `predict` for a list with two spellings of one code. Needs NumPy and onnxruntime."""

from harness.commands import IS_CONTROL, parse_csv, run_check, run_nareva, write_csv, write_model


def check_equal_codes():
    import numpy
    import onnxruntime

    codes = ["E11.9", "I10" if IS_CONTROL else "E119"]
    write_model(
        "model.safetensors",
        {
            "label": "readmitted",
            "code_lists": ["diagnoses"],
            "code_systems": {"diagnoses": "icd10"},
        },
    )
    write_csv("today.csv", [["mrn", "diagnoses"], [1, ";".join(codes)]])
    expected = float(
        parse_csv(run_nareva("model", "predict", "model.safetensors", "today.csv").stdout)[0]["probability"]
    )
    run_nareva("model", "export", "model.safetensors", "today.csv", "-o", "model.onnx")
    session = onnxruntime.InferenceSession("model.onnx", providers=["CPUExecutionProvider"])
    actual = float(session.run(None, {"diagnoses": numpy.array([codes], dtype=object)})[0][0, 0])
    return abs(actual - expected) <= 1e-6, f"for {codes}, predict gives {expected} and ONNX {actual:.6f}"


run_check(check_equal_codes)
