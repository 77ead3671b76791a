"""Layers that scale their features by the federation's private statistics.

A statistic is a buffer of counts over all sites, in units of their noise deviation. It is public,
so it can affect every patient's gradient.
journal/trainers/neural-defaults.md derives the constants.
"""

from typing import Any, ClassVar

import numpy as np
import torch
from torch import Tensor

_MIN_CODE_COUNT = 4
# Added to a code's share of all codes, which limits the scale of a rare one.
_SHARE_OFFSET = 0.0005
_CODE_SCALE = 3.0
_INITIAL_DEVIATION = 0.01

_MIN_BIN_COUNT = 4.5
_BINS_PER_OCTAVE = 4
_MAX_EXPONENT = 40
_ZERO_BIN = 2 * _MAX_EXPONENT * _BINS_PER_OCTAVE
_MAGNITUDE_BIN_COUNT = 2 * _ZERO_BIN + 1
# The finer histogram is for a column whose deviation is far below its magnitude, such as a year.
_SCORE_BIN_COUNTS = (64, 2048)
_MAX_SCORE = 3.0
_MAX_OUTPUT = 4.0


class StatisticsLayer(torch.nn.Module):
    """A layer whose buffers count its inputs in the first rounds of a run."""

    statistic_names: ClassVar[tuple[str, ...]]
    """The buffer that each phase fills."""

    def locate_bins(self, phase: int, *inputs: Any, **named_inputs: Any) -> tuple[Tensor, Tensor]:
        """Return indices in the flattened buffer of phase for forward's inputs, and which count."""
        raise NotImplementedError

    def derive_scales(self) -> None:
        """Update what forward derives from the statistics."""
        raise NotImplementedError

    def _load_from_state_dict(self, *arguments: Any, **options: Any) -> None:
        super()._load_from_state_dict(*arguments, **options)
        self.derive_scales()


class CodeEmbedding(StatisticsLayer):
    """An embedding whose rows are scaled by the inverse square root of their codes' frequency.

    Rare codes then learn as fast as frequent ones. A code that is too rare to exceed the privacy
    noise gives zeros, and so does 0, which is padding.
    """

    statistic_names = ("code_counts",)
    code_counts: Tensor
    scales: Tensor

    def __init__(self, vocabulary_size: int, width: int) -> None:
        super().__init__()
        self.weight = torch.nn.Parameter(_INITIAL_DEVIATION * torch.randn(vocabulary_size, width))
        self.register_buffer("code_counts", torch.zeros(vocabulary_size))
        self.register_buffer("scales", torch.empty(vocabulary_size), persistent=False)
        self.derive_scales()

    def forward(self, codes: Tensor) -> Tensor:
        return torch.nn.functional.embedding(codes, self.weight) * self.scales[codes][..., None]

    def locate_bins(self, phase: int, codes: Tensor) -> tuple[Tensor, Tensor]:
        return codes, codes != 0

    def derive_scales(self) -> None:
        counts = self.code_counts * (self.code_counts > _MIN_CODE_COUNT)
        if counts.any():
            shares = counts / counts.sum()
            squares = (counts > 0) / (shares + _SHARE_OFFSET)
            self.scales.copy_(_CODE_SCALE * (squares / (shares * squares).sum()).sqrt())
        else:
            self.scales.fill_(0 if self.code_counts.any() else 1)
        self.scales[0] = 0


class NumberNormalization(StatisticsLayer):
    """Maps each of column_count numbers, in any unit, to about a standard normal one. NaN gives 0.

    A histogram of magnitudes gives each number's normal score, and a histogram of those scores
    gives their mean and deviation.
    """

    statistic_names = ("magnitude_counts", "score_counts")
    magnitude_counts: Tensor
    score_counts: Tensor
    scores: Tensor
    means: Tensor
    deviations: Tensor

    def __init__(self, column_count: int) -> None:
        super().__init__()
        self.register_buffer("magnitude_counts", torch.zeros(column_count, _MAGNITUDE_BIN_COUNT))
        self.register_buffer("score_counts", torch.zeros(column_count, sum(_SCORE_BIN_COUNTS)))
        # The score at each bin's edges and center.
        scores = torch.empty(column_count, 2 * _MAGNITUDE_BIN_COUNT + 1)
        self.register_buffer("scores", scores, persistent=False)
        self.register_buffer("means", torch.empty(column_count), persistent=False)
        self.register_buffer("deviations", torch.empty(column_count), persistent=False)
        self.derive_scales()

    def forward(self, numbers: Tensor) -> Tensor:
        outputs = (self._compute_scores(numbers) - self.means) / self.deviations
        return torch.where(numbers.isnan(), 0, outputs.clamp(-_MAX_OUTPUT, _MAX_OUTPUT))

    def locate_bins(self, phase: int, numbers: Tensor) -> tuple[Tensor, Tensor]:
        is_present = ~numbers.isnan()
        if phase == 0:
            return _flatten_bins(self.magnitude_counts, _locate_magnitudes(numbers)), is_present
        fractions = ((self._compute_scores(numbers) / _MAX_SCORE + 1) / 2).clamp(0, 0.9999)
        coarse_count, fine_count = _SCORE_BIN_COUNTS
        positions = torch.stack([coarse_count * fractions, coarse_count + fine_count * fractions])
        return _flatten_bins(self.score_counts, positions), is_present.expand_as(positions)

    def derive_scales(self) -> None:
        self.scores.copy_(torch.stack([_tabulate_scores(row) for row in self.magnitude_counts]))
        coarse, fine = map(_compute_moments, self.score_counts.split(list(_SCORE_BIN_COUNTS), 1))
        is_narrow = coarse[1] < 2 * _MAX_SCORE / _SCORE_BIN_COUNTS[0]
        means, deviations = torch.where(is_narrow & (fine[1] > 0), fine, coarse)
        self.means.copy_(means)
        # With under two bins, the deviation is unknown.
        self.deviations.copy_(torch.where(deviations > 0, deviations, 1))

    def _compute_scores(self, numbers: Tensor) -> Tensor:
        positions = 2 * _locate_magnitudes(numbers)
        indices = _flatten_bins(self.scores, positions)
        table = self.scores.flatten()
        lower = table[indices]
        return lower + (table[indices + 1] - lower) * positions.frac()


class BinaryOutput(StatisticsLayer):
    """Adds the log-odds of the outcome's rate, which a network would need most rounds to learn.

    Without labels it returns the sum, and with labels of 0 or 1 each row's logistic loss.
    """

    statistic_names = ("label_counts",)
    label_counts: Tensor
    offset: Tensor

    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("label_counts", torch.zeros(2))
        self.register_buffer("offset", torch.zeros(()), persistent=False)

    def forward(self, log_odds: Tensor, labels: Tensor | None = None) -> Tensor:
        log_odds = log_odds + self.offset
        if labels is None:
            return log_odds
        return torch.nn.functional.binary_cross_entropy_with_logits(
            log_odds, labels, reduction="none"
        )

    def locate_bins(
        self, phase: int, log_odds: Tensor, labels: Tensor | None = None
    ) -> tuple[Tensor, Tensor]:
        labels = torch.full_like(log_odds, torch.nan) if labels is None else labels
        return (labels > 0.5).long(), ~labels.isnan()

    def derive_scales(self) -> None:
        negative_count, positive_count = self.label_counts.clamp_min(1)
        self.offset.copy_((positive_count / negative_count).log())


def _locate_magnitudes(numbers: Tensor) -> Tensor:
    """Return positions on a signed logarithmic scale, on which bin i is from i to i + 1."""
    numbers = numbers.nan_to_num()
    exponents = numbers.abs().log2().clamp(-_MAX_EXPONENT, _MAX_EXPONENT) + _MAX_EXPONENT
    return _ZERO_BIN + 0.5 + numbers.sign() * exponents * _BINS_PER_OCTAVE


def _flatten_bins(table: Tensor, positions: Tensor) -> Tensor:
    column_count, bin_count = table.shape
    offsets = bin_count * torch.arange(column_count, device=table.device)
    return positions.long().clamp(0, bin_count - 1) + offsets


def _compute_moments(noisy_counts: Tensor) -> Tensor:
    """Return the means and the deviations of each row's histogram of scores."""
    counts = noisy_counts * (noisy_counts > _MIN_BIN_COUNT)
    bins = torch.arange(counts.shape[1], device=counts.device)
    centers = _MAX_SCORE * ((2 * bins + 1) / counts.shape[1] - 1)
    shares = counts / counts.sum(1, keepdim=True).clamp_min(1)
    means = (shares * centers).sum(1)
    return torch.stack([means, (shares * (centers - means[:, None]) ** 2).sum(1).sqrt()])


def _tabulate_scores(noisy_counts: Tensor) -> Tensor:
    """Interpolate between the normal scores of the occupied bins' middle ranks."""
    bins = (noisy_counts > _MIN_BIN_COUNT).nonzero()[:, 0].cpu()
    positions = np.arange(2 * _MAGNITUDE_BIN_COUNT + 1) / 2
    if not len(bins):
        return torch.zeros(len(positions), dtype=torch.float64)
    counts = noisy_counts.cpu()[bins].double()
    scores = torch.special.ndtri((counts.cumsum(0) - counts / 2) / counts.sum()).tolist()
    centers = (bins + 0.5).tolist()
    # The outer knots keep the order of the values within the first and the last bin.
    knots = [centers[0] - 1.5, *centers, centers[-1] + 1.5]
    values = [min(scores[0] - 1, 0), *scores, max(scores[-1] + 1, 0)]
    return torch.from_numpy(np.interp(positions, knots, values)).clamp(-_MAX_SCORE, _MAX_SCORE)
