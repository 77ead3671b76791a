"""Input layers that scale their features by the federation's private statistics.

A statistic is a buffer of counts over all sites, in units of their noise deviation. It is public,
so it can affect every patient's gradient. journal/neural-defaults.md derives the constants.
"""

from typing import Any, ClassVar

import numpy as np
import torch
from torch import Tensor

_MIN_CODE_COUNT = 4
# Added to a code's share of all codes, which limits the scale of a rare one.
_SHARE_OFFSET = 0.001
_CODE_SCALE = 2.5
_INITIAL_DEVIATION = 0.01

_MIN_BIN_COUNT = 4
_BINS_PER_OCTAVE = 4
_MAX_EXPONENT = 40
_ZERO_BIN = 2 * _MAX_EXPONENT * _BINS_PER_OCTAVE
_MAGNITUDE_BIN_COUNT = 2 * _ZERO_BIN + 1
_SCORE_BIN_COUNT = 64
_MAX_SCORE = 3.0
_SCORE_BIN_WIDTH = 2 * _MAX_SCORE / _SCORE_BIN_COUNT
_MAX_OUTPUT = 4.0


class StatisticsLayer(torch.nn.Module):
    """A layer whose buffers count its inputs in the first rounds of a run."""

    statistic_names: ClassVar[tuple[str, ...]]
    """The buffer that each phase fills."""

    def locate_bins(self, inputs: Tensor, phase: int) -> tuple[Tensor, Tensor]:
        """Return each input's index in the flattened buffer of phase, and whether it counts."""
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

    def locate_bins(self, inputs: Tensor, phase: int) -> tuple[Tensor, Tensor]:
        return inputs, inputs != 0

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
        self.register_buffer("score_counts", torch.zeros(column_count, _SCORE_BIN_COUNT))
        # The score at each bin's edges and center.
        scores = torch.empty(column_count, 2 * _MAGNITUDE_BIN_COUNT + 1)
        self.register_buffer("scores", scores, persistent=False)
        self.register_buffer("means", torch.empty(column_count), persistent=False)
        self.register_buffer("deviations", torch.empty(column_count), persistent=False)
        self.derive_scales()

    def forward(self, numbers: Tensor) -> Tensor:
        outputs = (self._compute_scores(numbers) - self.means) / self.deviations
        return torch.where(numbers.isnan(), 0, outputs.clamp(-_MAX_OUTPUT, _MAX_OUTPUT))

    def locate_bins(self, inputs: Tensor, phase: int) -> tuple[Tensor, Tensor]:
        if phase == 0:
            return _flatten_bins(self.magnitude_counts, _locate_magnitudes(inputs)), ~inputs.isnan()
        positions = (self._compute_scores(inputs) + _MAX_SCORE) / _SCORE_BIN_WIDTH
        return _flatten_bins(self.score_counts, positions), ~inputs.isnan()

    def derive_scales(self) -> None:
        self.scores.copy_(torch.stack([_tabulate_scores(row) for row in self.magnitude_counts]))
        counts = self.score_counts * (self.score_counts > _MIN_BIN_COUNT)
        totals = counts.sum(1)
        bins = torch.arange(_SCORE_BIN_COUNT, device=counts.device)
        centers = (bins + 0.5) * _SCORE_BIN_WIDTH - _MAX_SCORE
        shares = counts / totals.clamp_min(1)[:, None]
        self.means.copy_((shares * centers).sum(1))
        variances = (shares * (centers - self.means[:, None]) ** 2).sum(1)
        # With under two bins, the deviation is unknown.
        self.deviations.copy_(torch.where((counts > 0).sum(1) > 1, variances.sqrt(), 1))

    def _compute_scores(self, numbers: Tensor) -> Tensor:
        positions = 2 * _locate_magnitudes(numbers)
        indices = _flatten_bins(self.scores, positions)
        table = self.scores.flatten()
        lower = table[indices]
        return lower + (table[indices + 1] - lower) * positions.frac()


def _locate_magnitudes(numbers: Tensor) -> Tensor:
    """Return positions on a signed logarithmic scale, on which bin i is from i to i + 1."""
    numbers = numbers.nan_to_num()
    exponents = numbers.abs().log2().clamp(-_MAX_EXPONENT, _MAX_EXPONENT) + _MAX_EXPONENT
    return _ZERO_BIN + 0.5 + numbers.sign() * exponents * _BINS_PER_OCTAVE


def _flatten_bins(table: Tensor, positions: Tensor) -> Tensor:
    column_count, bin_count = table.shape
    offsets = bin_count * torch.arange(column_count, device=table.device)
    return positions.long().clamp(0, bin_count - 1) + offsets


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
