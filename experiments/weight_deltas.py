"""Measures what quantized deltas cost a model on Diabetes 130: journal/versions/weight-deltas.md.

Usage: python experiments/weight_deltas.py diabetic_data.csv
The quantizer repeats DeltaCode.java. Each seed's variants share their split, start and noise.
"""

import itertools
import multiprocessing
import sys
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray
from sklearn.metrics import roc_auc_score
from sklearn.preprocessing import OneHotEncoder

Vector = NDArray[np.float32]

BLOCK_LENGTH = 4096
HIDDEN_COUNT = 64
ROUND_COUNT = 40
SITE_COUNT = 36
SEED_COUNT = 6
BATCH_SIZE = 128
# The step in mean magnitudes (0 is exact), and whether the error is fed back.
VARIANTS = [(0, True), (1, True), (1, False), (4, True)]
# The noise multiplier of 40 releases at epsilon 3 and delta 1e-6.
NOISE_MULTIPLIER = 10.4


def quantize_update(target: Vector, factor: float) -> tuple[Vector, Vector, float]:
    """Return the change, the error in 8 bits, and the size of the Rice code in bytes a value."""
    change, error = np.zeros_like(target), np.zeros_like(target)
    bit_count = 0
    for start in range(0, len(target), BLOCK_LENGTH):
        block = slice(start, start + BLOCK_LENGTH)
        step = factor * np.abs(target[block]).mean()
        if step > 0:
            levels = np.rint(target[block] / step)
            change[block] = levels * step
            error[block] = np.rint((target[block] / step - levels) * 254) * step / 254
            codes = (2 * np.abs(levels) - (levels < 0)).astype(np.int64)
            width = (int(codes.mean()) | 1).bit_length() - 1
            bit_count += int(((codes >> width) + 1 + width).sum())
    return change, error, bit_count / 8 / len(target)


def compute_layers(weights: Vector, features: Any) -> tuple[Vector, Vector]:
    """Return the hidden activations and the logits. One feature is constant."""
    matrix = weights[: -HIDDEN_COUNT - 1].reshape(-1, HIDDEN_COUNT)
    hidden = np.maximum(features @ matrix, 0)
    return hidden, hidden @ weights[-HIDDEN_COUNT - 1 : -1] + weights[-1]


def compute_gradient(weights: Vector, features: Any, labels: Vector, *, clips: bool) -> Vector:
    """Return the sum over the records, each clipped to norm 1 if clips."""
    hidden, logits = compute_layers(weights, features)
    residuals = 1 / (1 + np.exp(-logits)) - labels
    back = (hidden > 0) * weights[-HIDDEN_COUNT - 1 : -1]
    if clips:
        input_squares = np.asarray(features.power(2).sum(axis=1)).ravel()
        squares = input_squares * (back**2).sum(axis=1) + (hidden**2).sum(axis=1) + 1
        residuals /= np.maximum(1, np.abs(residuals) * np.sqrt(squares))
    first = features.T @ (back * residuals[:, None])
    return np.concatenate([first.ravel(), hidden.T @ residuals, [residuals.sum()]], dtype="f4")


def compute_local_update(weights: Vector, features: Any, labels: Vector) -> Vector:
    """Return the change after one epoch of SGD."""
    local = weights.copy()
    for start in range(0, len(labels), BATCH_SIZE):
        rows = slice(start, start + BATCH_SIZE)
        local -= compute_gradient(local, features[rows], labels[rows], clips=False) / BATCH_SIZE
    return local - weights


def run_training(path: str, is_private: bool, seed: int) -> list[tuple[float, float]]:
    """Return each variant's AUC on a fifth of the patients, and its bytes a value."""
    table = pd.read_csv(path, dtype=str, keep_default_na=False).drop_duplicates("patient_nbr")
    table = table.sample(frac=1, random_state=seed).assign(constant="1")
    labels = (table.pop("readmitted") == "<30").to_numpy(np.float32)
    columns = table.drop(columns=["encounter_id", "patient_nbr"])
    features = OneHotEncoder(dtype=np.float32).fit_transform(columns) * np.float32(0.3)
    count = len(labels) * 4 // 5
    bounds = np.linspace(0, count, SITE_COUNT + 1).astype(int)
    sites = [(features[a:b], labels[a:b]) for a, b in itertools.pairwise(bounds)]
    results = []
    for factor, has_feedback in VARIANTS:
        random = np.random.default_rng(seed)
        weights = random.normal(0, 0.1, (features.shape[1] + 1) * HIDDEN_COUNT + 1).astype("f4")
        weights[-1] = -2.3
        error, size = np.zeros_like(weights), 4.0
        for _ in range(ROUND_COUNT):
            if is_private:
                total = compute_gradient(weights, features[:count], labels[:count], clips=True)
                total += NOISE_MULTIPLIER * random.standard_normal(len(weights), np.float32)
                update = -8 * total / count
            else:
                update = np.mean([compute_local_update(weights, *site) for site in sites], axis=0)
            if factor > 0:
                update, error, size = quantize_update(update + has_feedback * error, factor)
            weights += update
        auc = roc_auc_score(labels[count:], compute_layers(weights, features[count:])[1])
        results.append((auc, size))
    return results


def main() -> None:
    for is_private in (True, False):
        with multiprocessing.Pool(SEED_COUNT) as pool:
            tasks = [(sys.argv[1], is_private, seed) for seed in range(SEED_COUNT)]
            results = np.array(pool.starmap(run_training, tasks))
        print("noised gradients" if is_private else "local epochs without noise")
        for index, (factor, has_feedback) in enumerate(VARIANTS):
            changes = results[:, index, 0] - results[:, 0, 0]
            print(
                f"  step {factor}, feedback {has_feedback}: AUC {results[:, index, 0].mean():.4f},"
                f" change {changes.mean():+.5f} (worst {changes.min():+.5f}),"
                f" {results[:, index, 1].mean():.3f} bytes a value",
                flush=True,
            )


if __name__ == "__main__":
    main()
