"""A network's model file, and the round that collects its statistics or its gradient.

journal/trainers/neural-defaults.md derives the constants.
"""

import contextlib
import dataclasses
import math
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from torch import Tensor

from nareva._plan import Adam, Momentum, RunState
from nareva._tensors import Weights
from nareva.neural._clipping import (
    LossFunction,
    Terms,
    add_clipped,
    iterate_batches,
    prepare_network,
)
from nareva.neural._encoders import PatientRecords
from nareva.neural._layers import CodeEmbedding, StatisticsLayer
from nareva.neural._recording import BatchRecorder
from nareva.neural._terms import PatientTerms, Products
from nareva.patients import read_patient_norm, report_empty_trial, write_patient_sum
from nareva.trainer import TrainingTask, load_task, save_weights

Network = TypeVar("Network", bound=torch.nn.Module)

# A histogram of the patients' gradient norms, which is a statistic of the model but of no layer.
_NORM_COUNTS = "nareva.gradient_norm_counts"
_NORM_BINS_PER_OCTAVE = 2
_NORM_BIN_COUNT = 96
_MIN_NORM_COUNT = 5
# That histogram's part of a patient's squared norm in a training round.
_NORM_COUNTS_SHARE = 0.04
# A low clip norm has less noise, but biases the risks. The last rounds remove that bias.
_FIRST_CLIP_FACTOR = 1.5
_LAST_CLIP_FACTOR = 7.0
_CLIP_FACTOR_EXPONENT = 4
# Adam moves all of a unit's weights at once, so their rate falls with their number above this one.
_FULL_RATE_INPUT_COUNT = 12
# The server's default schedule moves a weight by about 0.15 in 20 rounds, which suffices only if
# later layers amplify it. These constant rates replace it, by the number of trainable matrices.
_SHALLOW_MATRIX_RATES = {1: 0.2, 2: 0.03}
# Embeddings and biases keep about that schedule's mean rate. A higher one miscalibrates long runs.
_SHALLOW_BASE_RATE = 0.01


class Training(NamedTuple):
    """The arguments of sum_clipped_gradients, for one round."""

    network: torch.nn.Module
    records: PatientRecords
    compute_loss: LossFunction


def save_network(
    network: torch.nn.Module,
    path: str | os.PathLike[str],
    *,
    optimizer: Momentum | Adam | None = Adam(),  # noqa: B008 - It is immutable.
    round_config: Sequence[Mapping[str, Any]] = (),
) -> None:
    """Write the initial model of a run that sets its own clip norm and fills its statistics."""
    state = dict(network.state_dict(keep_vars=True))
    statistics = {name: (phase, phase) for name, _, phase in _list_statistics(network)}
    statistic_ids = {id(state[name]) for name in statistics}
    norm_phase = 1 if statistics else 0
    statistics[_NORM_COUNTS] = (norm_phase, norm_phase + 1)
    state[_NORM_COUNTS] = torch.zeros(_NORM_BIN_COUNT)
    frozen = [name for name, tensor in state.items() if not getattr(tensor, "requires_grad", True)]
    if isinstance(optimizer, Adam) and optimizer.rate_factors is None:
        optimizer = _select_rates(network, optimizer)
    save_weights(
        state,
        path,
        frozen=[
            name for name in frozen if name != _NORM_COUNTS and id(state[name]) not in statistic_ids
        ],
        optimizer=optimizer,
        round_config=round_config,
        statistics=statistics,
    )


def load_network(network: Network, weights: Weights) -> Network:
    """Copy a task's or a version's weights into network, whose integer buffers are unchanged."""
    state = {name: each for name, each in network.state_dict().items() if _is_integer(each)}
    state |= {name: torch.tensor(each) for name, each in weights.items() if name != _NORM_COUNTS}
    network.load_state_dict(state)
    return network


def run_network_trainer(prepare_training: Callable[[TrainingTask], Training]) -> None:
    """Send the site the sum of its patients' clipped negative gradients, or their statistics.

    A model from save_network is clipped by its own statistics, and any other to clip_norm.
    """
    max_norm = read_patient_norm()
    task, ties, run = load_task()
    if task.round == 0:
        run = dataclasses.replace(run, phase=run.statistics_phases)  # The longest kind of round.
    write_patient_sum(task, ties, sum_contributions(prepare_training(task), task, run, max_norm))


def sum_contributions(
    training: Training, task: TrainingTask, run: RunState, max_norm: float
) -> Mapping[str, Tensor]:
    """Return the sum of one vector for each patient, whose norm is at most max_norm."""
    network, records, compute_loss = training
    parameters = prepare_network(network, records, compute_loss)
    statistics = [each for each in _list_statistics(network) if run.collects_statistic(each[0])]
    counts_norms = run.collects_statistic(_NORM_COUNTS)
    statistic_names = [name for name, _, _ in statistics] + [_NORM_COUNTS] * counts_norms
    statistics_share = _NORM_COUNTS_SHARE * bool(statistic_names) if run.is_training else 1
    statistic_norm = max_norm * math.sqrt(statistics_share / max(len(statistic_names), 1))
    gradient_norm = max_norm * math.sqrt(1 - statistics_share)
    clip_norm = gradient_norm
    if counts_norms:
        clip_norm = _select_clip_norm(task.weights[_NORM_COUNTS], run.completed_fraction)
    device = next(network.parameters()).device
    shapes = {name: each.shape for name, each in parameters.items()}
    shapes |= {name: torch.Size(task.weights[name].shape) for name in statistic_names}
    sums = {name: torch.zeros(shapes[name], dtype=torch.float64, device=device) for name in shapes}

    def compute_terms(recorder: BatchRecorder, batch: Sequence[Tensor]) -> Terms:
        with _record_counts(recorder, statistics) as counts:
            losses = recorder.compute_losses(compute_loss, batch)
        needs_gradient = run.is_training or counts_norms
        return counts | recorder.compute_terms(losses if needs_gradient else losses.detach())

    for terms, is_real in iterate_batches(parameters, records, compute_terms):
        gradients = {name: each for name, each in terms.items() if name in parameters}
        norms = add_clipped(sums, gradients, is_real, clip_norm, -gradient_norm)
        counts = {name: each for name, each in terms.items() if name not in parameters}
        if counts_norms:
            counts[_NORM_COUNTS] = _count_norms(norms)
        for name, each in counts.items():
            add_clipped(sums, {name: each}, is_real, 1, statistic_norm)
    if task.round == 0 and not any(sums[name].any() for name in parameters):
        report_empty_trial("no patient has a finite, nonzero gradient in the start-up trial")
    return sums


def _select_rates(network: torch.nn.Module, optimizer: Adam) -> Adam:
    """Return optimizer with rate_factors, and for a shallow network a default learning_rate."""
    embedding_types = CodeEmbedding | torch.nn.Embedding | torch.nn.EmbeddingBag
    table_ids = {id(each.weight) for each in network.modules() if isinstance(each, embedding_types)}
    # Tied parameters are stored under the first of their names.
    first_names: dict[int, str] = {}
    parameters = {
        name: each
        for name, each in sorted(network.named_parameters(remove_duplicate=False))
        if each.requires_grad and first_names.setdefault(id(each), name) == name
    }
    input_counts = {
        name: each.shape[1:].numel()
        for name, each in parameters.items()
        if each.ndim > 1 and id(each) not in table_ids
    }
    factors = {
        name: _FULL_RATE_INPUT_COUNT / count
        for name, count in input_counts.items()
        if count > _FULL_RATE_INPUT_COUNT
    }
    rate = optimizer.learning_rate
    if rate is None and len(input_counts) in _SHALLOW_MATRIX_RATES:
        rate = _SHALLOW_MATRIX_RATES[len(input_counts)]
        factors |= {
            name: _SHALLOW_BASE_RATE / rate for name in parameters if name not in input_counts
        }
    return dataclasses.replace(optimizer, learning_rate=rate, rate_factors=factors)


def _is_integer(value: Any) -> bool:
    return not (isinstance(value, Tensor) and value.is_floating_point())


def _list_statistics(network: torch.nn.Module) -> list[tuple[str, StatisticsLayer, int]]:
    """Return each statistic's stored name, layer and phase."""
    names: dict[tuple[StatisticsLayer, int], list[str]] = {}
    for prefix, layer in network.named_modules(remove_duplicate=False):
        if isinstance(layer, StatisticsLayer):
            for phase, name in enumerate(layer.statistic_names):
                names.setdefault((layer, phase), []).append(f"{prefix}.{name}" if prefix else name)
    # A shared layer is stored under the first of its names.
    return [(min(each), layer, phase) for (layer, phase), each in names.items()]


@contextlib.contextmanager
def _record_counts(
    recorder: BatchRecorder, statistics: Sequence[tuple[str, StatisticsLayer, int]]
) -> Iterator[dict[str, PatientTerms]]:
    counts: dict[str, PatientTerms] = {}

    def record_inputs(
        name: str, phase: int, layer: StatisticsLayer, arguments: Any, options: Any
    ) -> None:
        bins, is_counted = map(
            recorder.unbatch_tensor, layer.locate_bins(phase, *arguments, **options)
        )
        size = layer.get_buffer(layer.statistic_names[phase]).numel()
        counts.setdefault(name, PatientTerms(torch.Size([size, 1]))).products.append(
            Products(bins.reshape(len(bins), -1), is_counted.reshape(len(bins), -1, 1).double())
        )

    with contextlib.ExitStack() as stack:
        for name, layer, phase in statistics:
            hook = partial(record_inputs, name, phase)
            stack.enter_context(layer.register_forward_pre_hook(hook, with_kwargs=True))
        yield counts


def _count_norms(norms: Tensor) -> PatientTerms:
    positions = norms.log2().nan_to_num() * _NORM_BINS_PER_OCTAVE + _NORM_BIN_COUNT / 2
    bins = positions.clamp(0, _NORM_BIN_COUNT - 1).long()
    products = Products(bins[:, None], norms.isfinite().double()[:, None, None])
    return PatientTerms(torch.Size([_NORM_BIN_COUNT, 1]), [products])


def _select_clip_norm(noisy_counts: np.ndarray[Any, Any], completed_fraction: float) -> float:
    """Return a multiple of the norm-weighted mean norm.

    Unlike a quantile, that mean is near the norm of the rarer outcome's gradient at any outcome
    rate. Clipping that outcome would bias the risks.
    """
    counts = np.where(noisy_counts > _MIN_NORM_COUNT, noisy_counts, 0)
    positions = np.arange(_NORM_BIN_COUNT) + 0.5 - _NORM_BIN_COUNT / 2
    norms = 2 ** (positions / _NORM_BINS_PER_OCTAVE)
    growth = (_LAST_CLIP_FACTOR - _FIRST_CLIP_FACTOR) * completed_fraction**_CLIP_FACTOR_EXPONENT
    return (_FIRST_CLIP_FACTOR + growth) * (
        float(counts @ norms**2 / (counts @ norms)) if counts.any() else 1
    )
