"""Scorers for `nareva evaluate`: the log-odds of each held-out record, patient by patient."""

import dataclasses
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from safetensors.numpy import save_file

from nareva._isolation import map_patients
from nareva._records import read_indexed_patients
from nareva._tensors import convert_tensor
from nareva.trainer import TrainingTask, get_variable, is_scoring, load_task

__all__ = ["Scoring", "is_scoring", "run_patient_scorer"]

Rows = list[dict[str, str]]


class Scoring(NamedTuple):
    """How to score one patient."""

    compute_log_odds: Callable[[Rows], ArrayLike]
    """Returns one value for each of the patient's rows. A row with NaN is not evaluated."""
    columns: Sequence[str] = ()
    """A row's keys, however the header spells them. By default they are the header's names."""


def run_patient_scorer(prepare_scoring: Callable[[TrainingTask], Scoring]) -> None:
    """Score each patient in a process of its own, and hand the scores to the site.

    No patient may affect another's scores, so prepare_scoring gets a task without records. A
    patient whose call raises an exception or crashes is not evaluated.
    """
    task, _, _ = load_task(scoring=True)
    compute_log_odds, columns = prepare_scoring(dataclasses.replace(task, records=None))
    patients = read_indexed_patients(Path(get_variable("NAREVA_RECORDS")), None, columns)

    def score_patient(patient: dict[int, dict[str, str]]) -> tuple[list[int], NDArray[np.float64]]:
        values = convert_tensor(compute_log_odds(list(patient.values())))
        return list(patient), values.astype(np.float64).reshape(len(patient))

    scores = np.full(sum(map(len, patients)), np.nan)
    for indices, values in map_patients(score_patient, patients):
        scores[indices] = values
    write_scores(scores)


def write_scores(scores: NDArray[np.float64]) -> None:
    """Hand the site one value for each row of its table.

    No scores may fail the run: the region would see that, and the operator selects the rows.
    """
    if len(scores) > 0 and np.isnan(scores).all():
        sys.stderr.write("no record has a score\n")
    save_file({"log_odds": scores}, get_variable("NAREVA_OUTPUT"), {"patient_scores": "true"})
