"""Write a trainer for a Nareva site, and read a federation's models."""

import importlib
from typing import TYPE_CHECKING

from nareva._plan import Adam, Momentum
from nareva.flower import run_flower_client
from nareva.patients import (
    compute_patient_updates,
    map_patients,
    read_patients,
    run_patient_trainer,
)
from nareva.scoring import Scoring, is_scoring, run_patient_scorer
from nareva.trainer import TrainingTask, Weights, run_trainer, save_weights

__all__ = [
    "Adam",
    "ForkError",
    "ModelReader",
    "Momentum",
    "ReadError",
    "Scoring",
    "TrainingTask",
    "Version",
    "VersionNotFoundError",
    "Weights",
    "compute_patient_updates",
    "is_scoring",
    "map_patients",
    "read_patients",
    "run_flower_client",
    "run_patient_scorer",
    "run_patient_trainer",
    "run_trainer",
    "save_weights",
]

if TYPE_CHECKING:
    from nareva.reader import ForkError, ModelReader, ReadError, Version, VersionNotFoundError
else:

    def __getattr__(name: str) -> object:
        """Import the reader at its first use, so that a trainer needs none of its libraries."""
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module("nareva.reader"), name)
