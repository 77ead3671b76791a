"""Scores a site's held-out records with a network, in batches that keep the patients apart."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import torch
from torch import Tensor

from nareva.neural._clipping import Terms, iterate_batches, prepare_network
from nareva.neural._encoders import PatientRecords
from nareva.neural._recording import BatchRecorder
from nareva.scoring import write_scores
from nareva.trainer import TrainingTask, load_task


class Scoring(NamedTuple):
    """records has every row of task.records in its order, and no labels."""

    network: torch.nn.Module
    records: PatientRecords
    compute_log_odds: Callable[..., Tensor]
    """Gets one patient's rows of each of records.tensors, and returns one value for each row."""


def run_network_scorer(prepare_scoring: Callable[[TrainingTask], Scoring]) -> None:
    """Hand the site the log-odds of each record, under the rules of sum_clipped_gradients."""
    task, _, _ = load_task(scoring=True)
    write_scores(compute_scores(prepare_scoring(task)).numpy())


def compute_scores(scoring: Scoring) -> Tensor:
    """Return NaN for a patient who raises an exception, and for rows beyond a patient's 1,024th."""
    network, records, compute_log_odds = scoring
    parameters = prepare_network(network, records, compute_log_odds)
    row_indices = torch.arange(len(records.patient_ids))
    indexed = PatientRecords([*records.tensors, row_indices], records.patient_ids)
    scores = torch.full(row_indices.shape, torch.nan, dtype=torch.float64)
    last_batch: list[Tensor] = []

    def score_batch(recorder: BatchRecorder, batch: Sequence[Tensor]) -> Terms:
        *inputs, indices = batch
        outputs = recorder.compute_outputs(compute_log_odds, inputs).detach()
        last_batch[:] = indices.cpu(), outputs.reshape(indices.shape).double().cpu()
        return recorder.compute_terms(outputs)

    for _, is_real in iterate_batches(parameters, indexed, score_batch):
        indices, outputs = (each[is_real.cpu()] for each in last_batch)
        scores[indices] = outputs
    return scores
