"""Trainers for the patient unit: one clipped update for each patient, summed."""

import os
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray
from safetensors.numpy import save_file

from nareva._isolation import map_patients
from nareva._records import read_patients
from nareva._tensors import convert_tensor
from nareva.trainer import TrainingTask, get_variable, load_task

__all__ = ["compute_patient_updates", "map_patients", "read_patients", "run_patient_trainer"]

Patient = TypeVar("Patient")

# Adding this many terms in float64 errs by under 0.0045 clip norms, also in batches. Clipping below
# the clip norm pays for that in both of two neighboring sums.
MAX_PATIENT_COUNT = 2**20
_CLIP_FRACTION = 0.99


def run_patient_trainer(
    train: Callable[[TrainingTask], Iterable[Mapping[str, ArrayLike]]],
) -> None:
    """Clip each update that train yields to the federation's clip_norm, and send their sum.

    train yields exactly one change of the weights for each patient, such as the negative gradient
    of the loss over that patient's rows. It must not depend on any other patient, so compute it
    in map_patients or compute_patient_updates. An omitted tensor is unchanged, and an update with
    NaN or infinity counts as zero. Tied names that have the same change count once. Different
    changes are partial gradients, and are added.
    """
    max_norm = read_patient_norm()
    task, ties, run = load_task()
    missing_names = set(run.statistics)
    sums = {name: np.zeros(array.shape) for name, array in task.weights.items() if name not in ties}
    for patient_count, update in enumerate(train(task), start=1):
        if patient_count > MAX_PATIENT_COUNT:
            raise ValueError(f"train yielded updates for more than {MAX_PATIENT_COUNT} patients")
        terms = _merge_tied_tensors(update, sums, ties)
        missing_names -= terms.keys()
        factor = _compute_clip_factor(terms.values(), max_norm)
        if factor > 0:
            for name, term in terms.items():
                sums[name] += factor * term
    if task.round == 0 and not any(array.any() for array in sums.values()):
        report_empty_trial("no patient has a finite, nonzero update in the start-up trial")
    if task.round == 0 and missing_names:
        report_empty_trial(
            f"no update has the statistic {min(missing_names)!r} in the start-up trial; a model"
            " from save_network needs run_network_trainer"
        )
    write_patient_sum(task, ties, sums)


def report_empty_trial(message: str) -> None:
    """Fail the first task's trial, and only warn in another's.

    The operator selects that task's rows, and would see at no cost whether any is left.
    """
    if os.environ.get("NAREVA_TASK", "main") == "main":
        raise ValueError(message)
    sys.stderr.write(f"warning: {message}\n")


def read_patient_norm() -> float:
    """Return the largest norm of one patient's term."""
    if get_variable("NAREVA_UNIT") != "patient":
        raise RuntimeError('a sum over patients needs privacy.unit = "patient"; use run_trainer')
    return _CLIP_FRACTION * float(get_variable("NAREVA_CLIP_NORM"))


def write_patient_sum(
    task: TrainingTask, ties: Mapping[str, str], sums: Mapping[str, ArrayLike]
) -> None:
    """Hand sums to the site in float64. An omitted tensor is zero."""
    stored = {ties.get(name, name): convert_tensor(total) for name, total in sums.items()}
    if len(stored) < len(sums):
        raise ValueError("the network has separate parameters for tensors that the model ties")
    zeros = {name: np.zeros(each.shape) for name, each in task.weights.items() if name not in ties}
    contiguous = {
        name: np.asarray(each, np.float64, "C") for name, each in (zeros | stored).items()
    }
    save_file(contiguous, get_variable("NAREVA_OUTPUT"), {"patient_sum": "true"})


def compute_patient_updates(
    network: Any,
    patients: Iterable[Patient],
    compute_loss: Callable[[Patient], Any],
    *,
    worker_count: int | None = None,
) -> Iterator[dict[str, Any]]:
    """Yield the negative gradient of compute_loss(patient) in a PyTorch module's parameters.

    The module must be on the CPU, and is put in evaluation mode. Each patient gets its own copy of
    the process from map_patients, which describes worker_count and failures. Use it only for a
    network that nareva.neural refuses: it takes over 1,000 times as long.
    """
    if any(getattr(parameter, "is_cuda", False) for _, parameter in network.named_parameters()):
        raise ValueError("network must be on the CPU, because a forked process cannot use CUDA")
    network.eval()
    network.zero_grad(set_to_none=True)

    def compute_update(patient: Patient) -> dict[str, Any]:
        compute_loss(patient).backward()
        return {
            name: -parameter.grad
            for name, parameter in network.named_parameters()
            if parameter.grad is not None
        }

    return map_patients(compute_update, patients, worker_count=worker_count)


def _merge_tied_tensors(
    update: Mapping[str, ArrayLike], sums: Mapping[str, NDArray[Any]], ties: Mapping[str, str]
) -> dict[str, NDArray[Any]]:
    """Return update in float64 under the names of sums, with tied names merged."""
    terms: dict[str, list[NDArray[Any]]] = {}
    for name, tensor in update.items():
        stored_name = ties.get(name, name)
        term = convert_tensor(tensor).astype(np.float64)
        if stored_name not in sums or term.shape != sums[stored_name].shape:
            raise ValueError(f"the model has no tensor {name!r} of shape {term.shape}")
        terms.setdefault(stored_name, []).append(term)
    return {
        name: first if all(np.array_equal(first, each) for each in others) else sum(others, first)
        for name, (first, *others) in terms.items()
    }


def _compute_clip_factor(arrays: Iterable[NDArray[Any]], max_norm: float) -> float:
    """Return the factor that scales arrays to at most max_norm, or 0 if they are not finite."""
    norm = float(np.sqrt(sum(np.vdot(array, array) for array in arrays)))
    return max_norm / max(norm, max_norm) if np.isfinite(norm) else 0
