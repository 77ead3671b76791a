"""The trainer for the patient unit: one gradient for each patient."""

import csv
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import torch
from network import Row, encode_rows, load_network

import nareva

# Rough public moments of the features. A site's own would make one patient's update depend on
# the others.
FEATURE_MEANS = torch.tensor([0, 0, 0, 0, 1.2, 0, 0.1, 1.3, 1.5])
FEATURE_VARIANCES = torch.tensor([1, 0.6, 0.8, 0.5, 1, 0.1, 0.2, 1, 0.7])
HIDDEN_RATE_FACTOR = 8


def read_patients(path: Path) -> list[list[Row]]:
    """Group the rows by patient. Each line is parsed alone, so no quote affects another line."""
    rows_by_patient = defaultdict(list)
    with path.open(encoding="utf-8-sig", errors="replace") as file:
        header = next(csv.reader([file.readline()]))
        for line in file:
            fields = next(csv.reader([line])) if len(line) < csv.field_size_limit() else []
            if len(fields) == len(header):
                row = dict(zip(header, fields, strict=True))
                rows_by_patient[row["patient_nbr"]].append(row)
    return list(rows_by_patient.values())


def compute_updates(task: nareva.TrainingTask) -> Iterator[dict[str, torch.Tensor]]:
    if task.records is None:
        raise ValueError("the site has no records.csv setting")
    network = load_network(task.weights)

    def compute_loss(rows: list[Row]) -> torch.Tensor:
        features, labels = encode_rows(rows)
        return torch.nn.functional.binary_cross_entropy_with_logits(
            network(features), labels, reduction="sum"
        )

    patients = read_patients(task.records)
    for update in nareva.compute_patient_updates(network, patients, compute_loss):
        # The step for standardized features, which converges within the few rounds.
        centered = update["hidden.weight"] - torch.outer(update["hidden.bias"], FEATURE_MEANS)
        update["hidden.weight"] = HIDDEN_RATE_FACTOR * centered / FEATURE_VARIANCES
        update["hidden.bias"] -= update["hidden.weight"] @ FEATURE_MEANS
        yield update


if __name__ == "__main__":
    nareva.run_patient_trainer(compute_updates)
