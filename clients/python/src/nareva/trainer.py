"""The trainer's side of the contract with a site: a model file in, trained weights out."""

import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray
from safetensors.numpy import load_file, save_file

Weights = dict[str, NDArray[np.float32]]


@dataclass(frozen=True)
class TrainingTask:
    """The input of one run of a trainer."""

    weights: Weights
    """The model to train from. The trainer may modify the arrays."""
    records: Path | None
    """The site's records.csv setting, if it has one."""
    round: int
    """The round's number, or 0 for the start-up trial."""
    site: str


def run_trainer(train: Callable[[TrainingTask], Mapping[str, ArrayLike]]) -> None:
    """Call train with the site's task, and hand the weights that it returns to the site.

    train returns the trained weights, not their change, under the names and shapes that it
    received. The site subtracts the model, clips the difference and adds the noise.
    """
    output = Path(_get_variable("NAREVA_OUTPUT"))
    records = os.environ.get("NAREVA_RECORDS")
    task = TrainingTask(
        weights=load_file(_get_variable("NAREVA_MODEL")),
        records=Path(records) if records else None,
        round=int(os.environ.get("NAREVA_ROUND", "0")),
        site=os.environ.get("NAREVA_SITE", ""),
    )
    expected_shapes = {name: array.shape for name, array in task.weights.items()}
    trained = _convert_weights(train(task))
    for name in sorted(expected_shapes.keys() | trained.keys()):
        if name not in expected_shapes:
            raise ValueError(f"train returned tensor {name!r}, which is not in the model")
        if name not in trained:
            raise ValueError(f"train returned no floating-point tensor {name!r}")
        if trained[name].shape != expected_shapes[name]:
            raise ValueError(
                f"tensor {name!r} has shape {trained[name].shape}, expected {expected_shapes[name]}"
            )
    save_file(trained, output)


def save_weights(weights: Mapping[str, ArrayLike], path: str | os.PathLike[str]) -> None:
    """Write a model for `model.initial` or `nareva model publish`."""
    save_file(_convert_weights(weights), Path(path))


def _convert_weights(weights: Mapping[str, ArrayLike]) -> Weights:
    """Return the tensors as contiguous float32 arrays, without integer and Boolean buffers."""
    if not isinstance(weights, Mapping):
        raise TypeError(f"expected a mapping from names to tensors, got {type(weights).__name__}")
    converted: Weights = {}
    for name, tensor in weights.items():
        array = np.asarray(tensor)
        if array.dtype.kind in "biu":
            continue
        converted[name] = array.astype(np.float32, order="C", casting="same_kind")
        if not np.isfinite(converted[name]).all():
            raise ValueError(f"tensor {name!r} holds NaN or infinity")
    return converted


def _get_variable(name: str) -> str:
    value = os.environ.get(name)
    if not value:
        raise RuntimeError(f"{name} is not set; a site sets it when it runs the trainer")
    return value
