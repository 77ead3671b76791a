"""The example's network and features. Run this file to write the initial model."""

import csv
import math
from pathlib import Path

import torch

import nareva

Row = dict[str, str]

HIDDEN_SIZE = 4
# Each column's centre and scale after log1p. They are fixed: a site must not share its statistics.
COUNT_COLUMNS = {
    "number_inpatient": (0.3, 0.5),
    "number_emergency": (0.1, 0.4),
    "time_in_hospital": (1.5, 0.6),
    "number_diagnoses": (2.1, 0.4),
}
INDICATORS = [
    ("discharge_disposition_id", {"1"}),  # Home
    ("discharge_disposition_id", {"11", "13", "14", "19", "20"}),  # Died, or hospice
    ("discharge_disposition_id", {"2", "5", "22", "28"}),  # Another hospital
    ("age", {"[60-70)", "[70-80)", "[80-90)"}),
    ("diabetesMed", {"Yes"}),
]
COLUMNS = [*COUNT_COLUMNS, *dict(INDICATORS), "readmitted"]


class Network(torch.nn.Module):
    """Predicts the log-odds of readmission within 30 days."""

    def __init__(self) -> None:
        super().__init__()
        self.hidden = torch.nn.Linear(len(COUNT_COLUMNS) + len(INDICATORS), HIDDEN_SIZE)
        self.output = torch.nn.Linear(HIDDEN_SIZE, 1)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        log_odds: torch.Tensor = self.output(torch.tanh(self.hidden(features)))
        return log_odds.squeeze(1)


def load_network(weights: nareva.Weights) -> Network:
    network = Network()
    network.load_state_dict({name: torch.tensor(array) for name, array in weights.items()})
    return network


def read_records(path: Path) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the features and labels of a file that split_records.py wrote."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        return encode_rows(list(csv.DictReader(file)))


def encode_rows(rows: list[Row]) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the features and labels of rows."""
    features = [
        [
            (math.log1p(int(row[name])) - centre) / scale
            for name, (centre, scale) in COUNT_COLUMNS.items()
        ]
        + [2.0 * (row[name] in values) for name, values in INDICATORS]
        for row in rows
    ]
    labels = [float(row["readmitted"] == "<30") for row in rows]
    return torch.tensor(features), torch.tensor(labels)


if __name__ == "__main__":
    torch.manual_seed(0)
    initial = Network()
    torch.nn.init.constant_(initial.output.bias, -2)  # About 12% of patients are readmitted.
    nareva.save_weights(initial, Path(__file__).with_name("initial.safetensors"))
