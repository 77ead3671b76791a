"""The trainer that each site runs in every round."""

import torch
from network import load_network, read_records

import nareva

STEP_COUNT = 50
LEARNING_RATE = 0.5


def train_network(task: nareva.TrainingTask) -> dict[str, torch.Tensor]:
    if task.records is None:
        raise ValueError("the site has no records.csv setting")
    features, labels = read_records(task.records)
    network = load_network(task.weights)
    optimizer = torch.optim.SGD(network.parameters(), lr=LEARNING_RATE)
    for _ in range(STEP_COUNT):
        optimizer.zero_grad()
        loss = torch.nn.functional.binary_cross_entropy_with_logits(network(features), labels)
        torch.autograd.backward(loss)
        optimizer.step()
    print(f"round {task.round}: loss {loss.item():.4f}")  # Goes to the site's own log file.
    return dict(network.state_dict())


if __name__ == "__main__":
    nareva.run_trainer(train_network)
