from collections.abc import Mapping
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import ArrayLike
from safetensors.numpy import load_file

import nareva

MODEL = {"scale": np.array(2.0), "weight": np.arange(6.0).reshape(2, 3)}


@pytest.fixture
def output(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    nareva.save_weights(MODEL, tmp_path / "model")
    monkeypatch.setenv("NAREVA_MODEL", str(tmp_path / "model"))
    monkeypatch.setenv("NAREVA_OUTPUT", str(tmp_path / "output"))
    monkeypatch.setenv("NAREVA_RECORDS", "/records.csv")
    monkeypatch.setenv("NAREVA_ROUND", "7")
    monkeypatch.setenv("NAREVA_SITE", "north-site-0")
    return tmp_path / "output"


def test_writes_float32_in_row_major_order_without_integer_buffers(output: Path) -> None:
    def train(task: nareva.TrainingTask) -> Mapping[str, ArrayLike]:
        assert (task.records, task.round, task.site) == (Path("/records.csv"), 7, "north-site-0")
        task.weights["weight"] += 1
        return {"scale": 0.5, "weight": np.asfortranarray(task.weights["weight"]), "steps": 3}

    nareva.run_trainer(train)
    trained = load_file(output)
    assert {name: array.tolist() for name, array in trained.items()} == {
        "scale": 0.5,
        "weight": [[1, 2, 3], [4, 5, 6]],
    }
    assert trained["scale"].dtype == np.float32


@pytest.mark.parametrize(
    ("trained", "message"),
    [
        ({"scale": 1.0}, "no floating-point tensor 'weight'"),
        ({**MODEL, "extra": 1.0}, "'extra', which is not in the model"),
        ({**MODEL, "weight": MODEL["weight"].T}, r"shape \(3, 2\), expected \(2, 3\)"),
        ({**MODEL, "scale": np.nan}, "'scale' holds NaN"),
        (None, "expected a mapping"),
    ],
)
def test_rejects_invalid_weights(
    output: Path, trained: Mapping[str, ArrayLike], message: str
) -> None:
    with pytest.raises((ValueError, TypeError), match=message):
        nareva.run_trainer(lambda _: trained)
    assert not output.exists()


def test_names_a_missing_variable(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("NAREVA_OUTPUT", raising=False)
    with pytest.raises(RuntimeError, match="NAREVA_OUTPUT is not set"):
        nareva.run_trainer(lambda task: task.weights)
