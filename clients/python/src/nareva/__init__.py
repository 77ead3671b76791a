"""Write a trainer for a Nareva site, and read a federation's models."""

from nareva.reader import ModelReader, ReadError, Version, VersionNotFoundError
from nareva.trainer import TrainingTask, Weights, run_trainer, save_weights

__all__ = [
    "ModelReader",
    "ReadError",
    "TrainingTask",
    "Version",
    "VersionNotFoundError",
    "Weights",
    "run_trainer",
    "save_weights",
]
