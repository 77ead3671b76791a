"""Print the held-out AUC and mean risk of every saved version."""

import argparse
from pathlib import Path

import torch
from networks import load_network

import nareva
from nareva import neural


def compute_auc(scores: torch.Tensor, labels: torch.Tensor) -> float:
    """Return the probability that a positive record outscores a negative one; ties count half."""
    negatives = scores[labels == 0].sort().values
    positives = scores[labels == 1]
    lower_counts = torch.searchsorted(negatives, positives)
    lower_or_equal_counts = torch.searchsorted(negatives, positives, right=True)
    return float((lower_counts + lower_or_equal_counts).double().mean()) / (2 * len(negatives))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="a replica's read API")
    parser.add_argument("state_file", type=Path, help="where the reader remembers versions")
    parser.add_argument("records", type=Path, help="held-out records")
    arguments = parser.parse_args()
    reader = nareva.ModelReader(arguments.url, arguments.state_file)
    for number in range(reader.get_latest_version().number + 1):
        version = reader.get_version(number)
        network = load_network(reader.load_weights(version)).eval()
        *inputs, labels = neural.encode_csv(arguments.records, network.encoders)
        with torch.no_grad():
            risks = network(*inputs).sigmoid()
        print(
            f"version {number} ({version.site_count} sites): AUC {compute_auc(risks, labels):.4f},"
            f" mean risk {risks.mean() / labels.mean():.2f} times the observed rate"
        )


if __name__ == "__main__":
    main()
