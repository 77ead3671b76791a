"""The trainer for the hospital unit: some steps of gradient descent on all of a site's records."""

import torch
from networks import load_network

import nareva
from nareva import neural

STEP_COUNT = 50
LEARNING_RATE = 0.3


def train_network(task: nareva.TrainingTask) -> dict[str, torch.Tensor]:
    network = load_network(task.weights)
    if task.records is None:
        raise ValueError("the site has no records.csv setting")
    tensors = neural.encode_csv(task.records, network.encoders)
    optimizer = torch.optim.SGD(network.parameters(), lr=LEARNING_RATE)
    for _ in range(STEP_COUNT):
        optimizer.zero_grad()
        loss = network(*tensors).mean()
        torch.autograd.backward(loss)
        optimizer.step()
    print(f"round {task.round}: loss {loss.item():.4f}")  # Goes to the site's own log file.
    return dict(network.state_dict())


if __name__ == "__main__":
    nareva.run_trainer(train_network)
