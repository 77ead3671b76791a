"""Train a PyTorch network under the patient unit: docs/reference/neural-networks.md."""

from nareva.neural._clipping import sum_clipped_gradients
from nareva.neural._encoders import (
    Categories,
    CodeSequence,
    Encoder,
    Label,
    Numbers,
    PatientRecords,
    encode_csv,
    read_records,
)
from nareva.neural._layers import BinaryOutput, CodeEmbedding, NumberNormalization
from nareva.neural._scorer import Scoring, run_network_scorer
from nareva.neural._trainer import Training, load_network, run_network_trainer, save_network

__all__ = [
    "BinaryOutput",
    "Categories",
    "CodeEmbedding",
    "CodeSequence",
    "Encoder",
    "Label",
    "NumberNormalization",
    "Numbers",
    "PatientRecords",
    "Scoring",
    "Training",
    "encode_csv",
    "load_network",
    "read_records",
    "run_network_scorer",
    "run_network_trainer",
    "save_network",
    "sum_clipped_gradients",
]
