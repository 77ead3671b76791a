"""The trainer for the patient unit: the sum of each patient's clipped gradient, or the scores."""

from networks import load_network

import nareva
from nareva import neural


def prepare_training(task: nareva.TrainingTask) -> neural.Training:
    network = load_network(task.weights)
    records = neural.read_records(task.records, "patient_nbr", network.encoders)
    return neural.Training(network, records, compute_loss=network)


def prepare_scoring(task: nareva.TrainingTask) -> neural.Scoring:
    network = load_network(task.weights)
    records = neural.read_records(task.records, "patient_nbr", network.encoders[:-1])
    return neural.Scoring(network, records, compute_log_odds=network)


if __name__ == "__main__":
    if nareva.is_scoring():
        neural.run_network_scorer(prepare_scoring)
    else:
        neural.run_network_trainer(prepare_training)
