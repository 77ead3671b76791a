"""The trainer for the patient unit: the sum of each patient's clipped gradient."""

from networks import load_network

import nareva
from nareva import neural


def prepare_training(task: nareva.TrainingTask) -> neural.Training:
    network = load_network(task.weights)
    records = neural.read_records(task.records, "patient_nbr", network.encoders)
    return neural.Training(network, records, compute_loss=network)


if __name__ == "__main__":
    neural.run_network_trainer(prepare_training)
