"""`-o LINK` must write the link's target, or fail. The control names the target itself."""

import os
from pathlib import Path

from harness.commands import IS_CONTROL, run_check, run_nareva, write_csv, write_model


def check_symbolic_link():
    write_model("model.safetensors", {"label": "readmitted", "numeric": ["age"]})
    write_csv("today.csv", [["mrn", "age"], [1, 50]])
    Path("deployed.onnx").write_text("previous model")
    os.symlink("deployed.onnx", "link.onnx")
    result = run_nareva(
        "model",
        "export",
        "model.safetensors",
        "today.csv",
        "-o",
        "deployed.onnx" if IS_CONTROL else "link.onnx",
        check=False,
    )
    is_updated = Path("deployed.onnx").read_bytes() != b"previous model"
    return is_updated == (result.returncode == 0), (
        f"exit status {result.returncode}; target updated: {is_updated}; link kept: {os.path.islink('link.onnx')}"
    )


run_check(check_symbolic_link)
