"""The trainer's side of the contract with a site: a model file in, trained weights out."""

import math
import os
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from numpy.typing import ArrayLike
from safetensors.numpy import save_file

from nareva._files import open_replacement
from nareva._plan import Adam, Momentum, RunState, encode_plan, parse_run_state
from nareva._tensors import (
    Module,
    Weights,
    convert_weights,
    encode_weights,
    is_tied,
    read_metadata,
    read_weights,
)

__all__ = ["TrainingTask", "Weights", "run_trainer", "save_weights"]


@dataclass(frozen=True)
class TrainingTask:
    """The input of one run of a trainer."""

    weights: Weights
    """The model to train from. The trainer may modify the arrays. Tied names share one."""
    records: Path | None
    """The site's records.csv setting, if it has one."""
    round: int
    """The round's number, or 0 for the start-up trial."""
    site: str
    cutoff: float = math.inf
    """The time.time() by which train should return. The site kills the process soon after."""
    step: int = 0
    """The number of server steps since the run's supplied model, if that has a run plan."""
    config: Mapping[str, Any] = field(default_factory=dict)
    """The entry of save_weights's round_config for this step."""


def run_trainer(train: Callable[[TrainingTask], Mapping[str, ArrayLike]]) -> None:
    """Call train with the site's task, and hand the weights that it returns to the site.

    train returns the trained weights, not their change, under the names and shapes that it
    received. The site subtracts the model, clips the difference and adds the noise.
    """
    output = Path(get_variable("NAREVA_OUTPUT"))
    task, ties, run = load_task()
    if run.statistics:
        raise ValueError(
            'the model has statistics, which need privacy.unit = "patient"; for run_trainer, save'
            " a network without statistics layers with nareva.save_weights"
        )
    expected_shapes = {name: array.shape for name, array in task.weights.items()}
    returned = train(task)
    trained = convert_weights(returned)
    for name in sorted(trained.keys() - expected_shapes.keys()):
        # safetensors.torch.save_model drops tied names, which state_dict() then returns.
        if not any(is_tied(returned[name], returned.get(other, ())) for other in expected_shapes):
            raise ValueError(f"train returned tensor {name!r}, which is not in the model")
    for name in sorted(expected_shapes):
        if name not in trained:
            raise ValueError(f"train returned no floating-point tensor {name!r}")
        if trained[name].shape != expected_shapes[name]:
            raise ValueError(
                f"tensor {name!r} has shape {trained[name].shape}, expected {expected_shapes[name]}"
            )
    for name, stored_name in ties.items():
        if (trained[name] != trained[stored_name]).any():
            raise ValueError(f"tensors {stored_name!r} and {name!r} are tied, but they differ")
    save_file({name: trained[name] for name in expected_shapes if name not in ties}, output)


def save_weights(
    weights: Module | Mapping[str, ArrayLike],
    path: str | os.PathLike[str],
    *,
    frozen: Collection[str] | None = None,
    optimizer: Momentum | Adam | None = None,
    round_config: Sequence[Mapping[str, Any]] = (),
    statistics: Mapping[str, Sequence[int]] | None = None,
) -> None:
    """Write a model for `model.initial` or `nareva model publish`. Tied tensors stay tied.

    Every version keeps the tensors named in frozen bit for bit. The default is a PyTorch module's
    buffers and its parameters without requires_grad. Running statistics are always frozen.

    The other arguments are the run plan. Without an optimizer, the server adds the mean update.
    Step n has round_config[n] as task.config, or else the last entry. statistics has the first and
    the last phase of each tensor that collects totals.
    """
    content = encode_weights(
        weights, frozen, encode_plan(optimizer, round_config, statistics or {})
    )
    with open_replacement(path) as file:
        file.write(content)


def is_scoring() -> bool:
    """Return whether the site expects scores for `nareva evaluate`, and not training."""
    return os.environ.get("NAREVA_MODE") == "score"


def load_task(*, scoring: bool = False) -> tuple[TrainingTask, dict[str, str], RunState]:
    """Return the site's task, the stored name of each tied name, and the state of the run."""
    if scoring != is_scoring():
        raise RuntimeError(
            f"the site expects {'training' if scoring else 'scores'}; call run_patient_scorer or"
            " run_network_scorer if, and only if, nareva.is_scoring()"
        )
    records = os.environ.get("NAREVA_RECORDS")
    model = Path(get_variable("NAREVA_MODEL"))
    weights, ties = read_weights(model)
    run = parse_run_state(read_metadata(model))
    task = TrainingTask(
        weights=weights,
        records=Path(records) if records else None,
        round=int(os.environ.get("NAREVA_ROUND", "0")),
        site=os.environ.get("NAREVA_SITE", ""),
        cutoff=float(os.environ.get("NAREVA_CUTOFF", "inf")),
        step=run.step,
        config=run.config,
    )
    return task, ties, run


def get_variable(name: str) -> str:
    """Return an environment variable that the site must have set."""
    value = os.environ.get(name)
    if not value:
        raise RuntimeError(f"{name} is not set; a site sets it when it runs the trainer")
    return value
