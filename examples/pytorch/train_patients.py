"""The trainer for the patient unit: one gradient for each patient."""

from collections.abc import Iterator

import torch
from network import COLUMNS, Row, encode_rows, load_network

import nareva

# Rough public moments of the features. A site's own would make one patient's update depend on
# the others.
FEATURE_MEANS = torch.tensor([0, 0, 0, 0, 1.2, 0, 0.1, 1.3, 1.5])
FEATURE_VARIANCES = torch.tensor([1, 0.6, 0.8, 0.5, 1, 0.1, 0.2, 1, 0.7])
HIDDEN_RATE_FACTOR = 8


def compute_updates(task: nareva.TrainingTask) -> Iterator[dict[str, torch.Tensor]]:
    if task.records is None:
        raise ValueError("the site has no records.csv setting")
    network = load_network(task.weights)

    def compute_loss(rows: list[Row]) -> torch.Tensor:
        features, labels = encode_rows(rows)
        return torch.nn.functional.binary_cross_entropy_with_logits(
            network(features), labels, reduction="sum"
        )

    patients = nareva.read_patients(task.records, "patient_nbr", columns=COLUMNS)
    for update in nareva.compute_patient_updates(network, patients, compute_loss):
        # The step for standardized features, which converges within the few rounds.
        centered = update["hidden.weight"] - torch.outer(update["hidden.bias"], FEATURE_MEANS)
        update["hidden.weight"] = HIDDEN_RATE_FACTOR * centered / FEATURE_VARIANCES
        update["hidden.bias"] -= update["hidden.weight"] @ FEATURE_MEANS
        yield update


if __name__ == "__main__":
    nareva.run_patient_trainer(compute_updates)
