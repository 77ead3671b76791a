"""Print the held-out AUC of every saved version."""

import argparse
from pathlib import Path

import torch
from network import load_network, read_records

import nareva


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
    features, labels = read_records(arguments.records)
    reader = nareva.ModelReader(arguments.url, arguments.state_file)
    for number in range(reader.get_latest_version().number + 1):
        version = reader.get_version(number)
        with torch.no_grad():
            auc = compute_auc(load_network(reader.load_weights(version))(features), labels)
        print(f"version {number} ({version.origin}, {version.site_count} sites): AUC {auc:.3f}")


if __name__ == "__main__":
    main()
