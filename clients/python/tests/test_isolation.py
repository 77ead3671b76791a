"""Step 2 of docs/design/patient-unit-proof.md: no state passes from one patient to another."""

import array
import itertools
import os
import queue
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

import nareva

GLOBAL_HISTORY: list[float] = []
# The system's copy: in a conda environment, that name is a link to LLVM's runtime.
GNU_OPENMP = next(Path("/usr/lib").glob("*/libgomp.so.1"), None)


def compute_gradients(compute_gradient: Callable[[float], float]) -> list[float]:
    parameter = SimpleNamespace(grad=None)
    network = Mock(named_parameters=lambda: [("weight", parameter)])

    def compute_loss(patient: float) -> SimpleNamespace:
        parameter.grad = (parameter.grad or 0) + compute_gradient(patient)
        return SimpleNamespace(backward=lambda: None)

    updates = nareva.compute_patient_updates(network, [10.0, 3.0], compute_loss, worker_count=1)
    return [-update["weight"] for update in updates]


def test_state_in_a_closure_does_not_affect_the_next_patient() -> None:
    history: list[float] = []

    def compute_gradient(patient: float) -> float:
        history.append(patient)
        return sum(history)

    assert [compute_gradients(compute_gradient) for _ in range(2)] == [[10, 3], [10, 3]]
    assert not history


def test_no_other_kind_of_state_affects_the_next_patient() -> None:
    class Statistics:
        total = 0.0

    layer = SimpleNamespace(buffer=np.zeros(()), values=array.array("d", [0]))
    counter = itertools.count(1)
    pending: queue.SimpleQueue[float] = queue.SimpleQueue()

    def compute_gradient(patient: float) -> float:
        GLOBAL_HISTORY.append(patient)
        Statistics.total += patient
        layer.buffer += patient
        layer.values[0] += patient
        pending.put(patient)
        totals = [sum(GLOBAL_HISTORY), Statistics.total, float(layer.buffer), layer.values[0]]
        return float(max(totals) * next(counter) * pending.qsize())

    assert compute_gradients(compute_gradient) == [10, 3]


@pytest.mark.parametrize("worker_count", [1, 3])
def test_state_of_the_caller_and_of_its_iterator_reaches_no_patient(worker_count: int) -> None:
    history: list[int] = []
    row = {"value": 0}

    def generate_patients() -> Iterator[dict[str, int]]:
        for value in range(7):
            history.append(value)
            row["value"] = value
            yield row

    results = []
    for result in nareva.map_patients(
        lambda patient: patient["value"] + len(history),
        generate_patients(),
        worker_count=worker_count,
    ):
        history.append(result)
        results.append(result)

    assert results == list(range(7))


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_each_patient_has_its_own_file_offset(tmp_path: Path, mode: str, worker_count: int) -> None:
    path = tmp_path / "table"
    np.arange(128, dtype="u1").repeat(1024).tofile(path)
    with path.open(mode) as table:
        table.read(16)

        def generate_patients() -> Iterator[int]:
            for index in (100, 4, 4, 50):
                table.seek(index * 1000)
                table.read(1)
                yield index

        def read_entries(index: int) -> tuple[int, int]:
            following = table.read(20 * 1024)[-1]
            table.seek(index * 1024)
            return following, table.read(1024)[0]

        results = nareva.map_patients(read_entries, generate_patients(), worker_count=worker_count)

        assert list(results) == [(20, 100), (20, 4), (20, 4), (20, 50)]


@pytest.mark.skipif(GNU_OPENMP is None, reason="needs GNU OpenMP")
@pytest.mark.parametrize("thread_count", [0, 2], ids=["default", "explicit"])
def test_patient_can_use_openmp_after_the_caller(thread_count: int) -> None:
    code = f"""
import ctypes, signal
openmp = ctypes.CDLL("{GNU_OPENMP}")
import nareva
body = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: None)
def run_region(patient):
    signal.alarm(30)  # Ends a process that hangs.
    openmp.GOMP_parallel(body, None, {thread_count}, 0)
    signal.alarm(0)
    return patient
run_region(0)
assert list(nareva.map_patients(run_region, [1, 2], worker_count=2)) == [1, 2]
"""
    subprocess.run(
        [sys.executable, "-c", code],
        cwd=Path(nareva.__file__).parents[1],
        env=os.environ | {"OMP_NUM_THREADS": "2"},
        check=True,
    )


def test_patient_can_use_scikit_learn_after_the_caller() -> None:
    """It uses the environment's OpenMP runtime, which under conda is LLVM's."""
    pytest.importorskip("sklearn")
    code = """
import signal, nareva, numpy
from sklearn.ensemble import HistGradientBoostingClassifier
rows = numpy.random.default_rng(0).normal(size=(2000, 5))
trees = HistGradientBoostingClassifier(max_iter=5).fit(rows, rows[:, 0] > 0)
def score_rows(patient):
    signal.alarm(30)  # Ends a process that hangs.
    return len(trees.decision_function(patient))
assert list(nareva.map_patients(score_rows, [rows[:1], rows[1:3]], worker_count=2)) == [1, 2]
"""
    subprocess.run(
        [sys.executable, "-c", code],
        cwd=Path(nareva.__file__).parents[1],
        env=os.environ | {"OMP_NUM_THREADS": "4"},
        check=True,
    )


def test_skips_only_a_patient_whose_call_fails(capfd: pytest.CaptureFixture[str]) -> None:
    def compute_update(patient: str) -> str:
        if patient == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        if patient == "exit":
            raise SystemExit(0)
        return str(int(patient))

    patients = ["1", "crash", "2", "exit", "invalid", "3"]
    assert list(nareva.map_patients(compute_update, patients, worker_count=2)) == ["1", "2", "3"]
    assert capfd.readouterr().err.count("skipped a patient") == 3


def test_passes_values_that_exceed_a_pipe_buffer() -> None:
    patients = [np.full(500_000, index) for index in range(5)]
    results = nareva.map_patients(np.negative, patients, worker_count=2)
    assert [result.mean() for result in results] == [0, -1, -2, -3, -4]


def test_each_patient_draws_other_random_numbers() -> None:
    np.random.seed(0)
    results = nareva.map_patients(lambda _: np.random.random(), range(4))
    assert len(set(results)) == 4


def test_unfinished_iterator_leaves_no_worker() -> None:
    results = nareva.map_patients(lambda _: os.getppid(), range(9), worker_count=2)
    worker_pid = next(results)
    del results
    with pytest.raises(ProcessLookupError):
        os.kill(worker_pid, 0)


def test_rejects_a_network_on_a_gpu() -> None:
    network = Mock(named_parameters=lambda: [("weight", SimpleNamespace(is_cuda=True))])
    with pytest.raises(ValueError, match="must be on the CPU"):
        nareva.compute_patient_updates(network, [1.0], float)
