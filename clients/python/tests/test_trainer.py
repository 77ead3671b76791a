import json
from collections.abc import Mapping
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from numpy.typing import ArrayLike
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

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
    monkeypatch.setenv("NAREVA_CUTOFF", "1800000013.250")
    return tmp_path / "output"


def test_writes_float32_in_row_major_order_without_integer_buffers(output: Path) -> None:
    def train(task: nareva.TrainingTask) -> Mapping[str, ArrayLike]:
        assert (task.records, task.round, task.site) == (Path("/records.csv"), 7, "north-site-0")
        assert task.cutoff == 1_800_000_013.25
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


def test_stores_and_trains_tied_tensors_once(output: Path) -> None:
    embedding = np.ones((2, 2))
    model = output.with_name("model")
    nareva.save_weights(
        {"head": embedding[:], "embedding": embedding, "copy": embedding + 0}, model
    )
    assert load_file(model).keys() == {"embedding", "copy"}

    def train(task: nareva.TrainingTask) -> Mapping[str, ArrayLike]:
        task.weights["head"] += 1
        return task.weights

    nareva.run_trainer(train)
    assert {name: array.sum() for name, array in load_file(output).items()} == {
        "embedding": 8,
        "copy": 4,
    }
    with pytest.raises(ValueError, match="'embedding' and 'head' are tied, but they differ"):
        nareva.run_trainer(lambda task: {**task.weights, "head": task.weights["head"] + 1})


@pytest.mark.parametrize(("head_change", "expected"), [(0.25, 0.25), (0.125, 0.375)])
def test_counts_a_patients_change_of_tied_tensors_once(
    output: Path, monkeypatch: pytest.MonkeyPatch, head_change: float, expected: float
) -> None:
    monkeypatch.setenv("NAREVA_UNIT", "patient")
    monkeypatch.setenv("NAREVA_CLIP_NORM", "1")
    embedding = np.zeros(1)
    nareva.save_weights({"head": embedding[:], "embedding": embedding}, output.with_name("model"))

    nareva.run_patient_trainer(lambda _: [{"embedding": [0.25], "head": [head_change]}])

    assert load_file(output)["embedding"].tolist() == [expected]


def test_drops_a_tied_name_that_the_model_lacks(output: Path) -> None:
    nareva.run_trainer(lambda task: {**task.weights, "head": task.weights["weight"]})
    assert load_file(output).keys() == MODEL.keys()


def test_refuses_a_transposed_view_of_another_tensor(tmp_path: Path) -> None:
    encoder = np.ones((2, 2))
    with pytest.raises(ValueError, match="different views of the same memory"):
        nareva.save_weights({"encoder": encoder, "decoder": encoder.T}, tmp_path / "model")


class FakeTensor(list[float]):
    def __init__(self, requires_grad: bool) -> None:
        super().__init__([1.0])
        self.requires_grad = requires_grad


class FakeModule:
    """As in PyTorch, state_dict detaches every tensor unless keep_vars is set."""

    def state_dict(self, *, keep_vars: bool = False) -> Mapping[str, ArrayLike]:
        untrained_names = ["body.weight", "positions", "norm.running_var"]
        return {
            "head.weight": FakeTensor(keep_vars),
            "norm.num_batches_tracked": 3,
            **{name: FakeTensor(False) for name in untrained_names},
        }


def read_frozen_names(path: Path) -> object:
    with safe_open(path, "numpy") as file:
        return json.loads(file.metadata()["frozen_tensors"])


def test_freezes_the_buffers_and_untrained_parameters_of_a_module(tmp_path: Path) -> None:
    nareva.save_weights(FakeModule(), tmp_path / "model")
    assert read_frozen_names(tmp_path / "model") == ["body.weight", "norm.running_var", "positions"]


def test_freezes_the_running_statistics_of_a_detached_state(tmp_path: Path) -> None:
    with pytest.warns(UserWarning, match="pass the module itself"):
        nareva.save_weights(FakeModule().state_dict(), tmp_path / "model")
    assert read_frozen_names(tmp_path / "model") == ["norm.running_var"]


class Parameter(FakeTensor):
    data_ptr = object
    device = shape = dtype = None
    is_leaf = True

    def stride(self) -> None: ...

    def is_floating_point(self) -> bool:
        return False

    def detach(self) -> "Parameter":
        return self

    cpu = detach


def test_one_parameter_freezes_no_detached_tensor(tmp_path: Path) -> None:
    state = {**FakeModule().state_dict(), "body.weight": Parameter(True)}
    with pytest.warns(UserWarning, match="pass the module itself"):
        nareva.save_weights(state, tmp_path / "model")
    assert read_frozen_names(tmp_path / "model") == ["norm.running_var"]


@pytest.mark.filterwarnings("error")
def test_freezes_the_untrained_parameters_of_a_mapping(tmp_path: Path) -> None:
    nareva.save_weights({"body": Parameter(False), "head": Parameter(True)}, tmp_path / "model")
    assert read_frozen_names(tmp_path / "model") == ["body"]


def test_freezes_a_tied_tensor_under_its_stored_name(tmp_path: Path) -> None:
    nareva.save_weights({**MODEL, "alias": MODEL["weight"]}, tmp_path / "model", frozen=["weight"])
    assert read_frozen_names(tmp_path / "model") == ["alias"]


@pytest.mark.parametrize(
    ("frozen", "message"),
    [(["bias"], "'bias', which is not"), (list(MODEL), "every tensor"), ("scale", "collection")],
)
def test_rejects_invalid_frozen_names(tmp_path: Path, frozen: list[str], message: str) -> None:
    with pytest.raises((ValueError, TypeError), match=message):
        nareva.save_weights(MODEL, tmp_path / "model", frozen=frozen)


def test_task_keeps_the_saved_order(output: Path) -> None:
    nareva.save_weights({name: [1.0] for name in "cadb"}, output.with_name("model"))

    def train(task: nareva.TrainingTask) -> nareva.Weights:
        assert list(task.weights) == list("cadb")
        return task.weights

    nareva.run_trainer(train)
    assert output.exists()


@pytest.mark.parametrize("value", [0.1, -3, 1e30, 1e300, np.inf, np.nan])
def test_one_patient_changes_the_sum_by_at_most_the_clip_norm(
    output: Path, monkeypatch: pytest.MonkeyPatch, value: float
) -> None:
    monkeypatch.setenv("NAREVA_UNIT", "patient")
    monkeypatch.setenv("NAREVA_CLIP_NORM", "2")

    def sum_updates(updates: list[dict[str, ArrayLike]]) -> list[float]:
        nareva.run_patient_trainer(lambda _: updates)
        sums = load_file(output)
        return [float(sums["scale"]), *sums["weight"].ravel().tolist()]

    others: list[dict[str, ArrayLike]] = [{"scale": 1.5}] * 1000
    added: dict[str, ArrayLike] = {"scale": value, "weight": np.full((2, 3), value)}
    assert sum_updates(others) == [1500, 0, 0, 0, 0, 0, 0]
    change = np.linalg.norm(np.subtract(sum_updates([added, *others]), sum_updates(others)))
    expected = min(abs(value) * 7**0.5, 1.98) if abs(value) < 1e100 else 0
    assert change == pytest.approx(expected, abs=1e-3)


def test_sum_of_500000_patients_is_not_projected(
    output: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("NAREVA_UNIT", "patient")
    monkeypatch.setenv("NAREVA_CLIP_NORM", "1")
    nareva.run_patient_trainer(lambda _: [{"scale": 0.875 + 2**-30}] * 500_000)
    assert float(load_file(output)["scale"]) == 437_500 + 500_000 * 2**-30


def test_sums_a_sparse_gradient(output: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NAREVA_UNIT", "patient")
    monkeypatch.setenv("NAREVA_CLIP_NORM", "1")
    sparse = Mock(is_sparse=True, shape=(2, 3), indices=lambda: [[1]], values=lambda: [[0.5, 0, 0]])
    sparse.detach().cpu.return_value = sparse.coalesce.return_value = sparse

    nareva.run_patient_trainer(lambda _: [{"weight": sparse}])

    assert load_file(output)["weight"].tolist() == [[0, 0, 0], [0.5, 0, 0]]


def test_rejects_more_patients_than_the_error_bound_covers(
    output: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("NAREVA_UNIT", "patient")
    monkeypatch.setenv("NAREVA_CLIP_NORM", "1")
    monkeypatch.setattr("nareva.patients.MAX_PATIENT_COUNT", 3)
    nareva.run_patient_trainer(lambda _: [{"scale": 0.5}] * 3)
    with pytest.raises(ValueError, match="more than 3 patients"):
        nareva.run_patient_trainer(lambda _: [{"scale": 0.5}] * 4)


@pytest.mark.parametrize(("step", "expected"), [(None, 3), (1, 2), (9, 2)])
def test_task_has_the_round_config_of_its_step(
    output: Path, step: int | None, expected: int
) -> None:
    model = output.with_name("model")
    configs = [{"epochs": 3}, {"epochs": 2}]
    nareva.save_weights(MODEL, model, optimizer=nareva.Momentum(0.5), round_config=configs)
    with safe_open(model, "numpy") as file:
        metadata = file.metadata()
    plan = {"optimizer": "momentum", "momentum": 0.5, "round_config": configs}
    assert json.loads(metadata["run_plan"]) == plan
    if step:
        metadata["run_progress"] = json.dumps({"step": step, "phase_length": 1})
        save_file(load_file(model), model, metadata)

    nareva.run_trainer(lambda task: {**task.weights, "scale": float(task.config["epochs"])})

    assert load_file(output)["scale"] == expected
