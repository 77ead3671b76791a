"""A batch's gradients of one tensor, for each patient, mostly without materializing them.

The first axis of every tensor here is the patient. All arithmetic is in float64, and
docs/design/patient-unit-proof.md bounds its error.
"""

from dataclasses import dataclass, field

import torch
from torch import Tensor

# Rounding errs in proportion to the sum of the terms' norms, so a norm counts as at least this
# fraction of that sum, and more with over 2**18 terms in a batch.
_MIN_NORM_FRACTION = 2**-7
_NORM_FRACTION_PER_TERM = 2**-25


@dataclass
class Products:
    """The sum over the second axis of left's outer product with right.

    An integer left has no third axis, and stands for one-hot vectors.
    """

    left: Tensor
    right: Tensor

    @property
    def is_indexed(self) -> bool:
        return not self.left.is_floating_point()


@dataclass
class PatientTerms:
    """Each patient's change of one tensor: the sum of all products and dense arrays."""

    shape: torch.Size
    products: list[Products] = field(default_factory=list)
    dense: list[Tensor] = field(default_factory=list)

    def count_values(self) -> int:
        """Return about how many values one patient's terms take in memory."""
        size = sum(each.left[0].numel() + each.right[0].numel() for each in self.products)
        return size + (self.shape.numel() if self._needs_dense() else self._count_terms() ** 2)

    def compute_squared_norms(self) -> Tensor:
        """Return an upper bound that is exact unless a patient's terms nearly cancel."""
        if self._needs_dense():
            self._materialize_terms()
            return _compute_norms(self.dense[0].flatten(1)).square()
        magnitudes = torch.cat([_compute_magnitudes(each) for each in self.products], 1)
        if magnitudes.shape[1] == 1:
            return magnitudes[:, 0].square()
        inner_products = [
            (_multiply_left(first, second) * (first.right @ second.right.mT)).sum((1, 2))
            for first in self.products
            for second in self.products
        ]
        fraction = max(_MIN_NORM_FRACTION, _NORM_FRACTION_PER_TERM * magnitudes.numel())
        return torch.stack(inner_products).sum(0).maximum((fraction * magnitudes.sum(1)).square())

    def add_to(self, total: Tensor, factors: Tensor) -> None:
        """Add each patient's change times its factor. A factor of 0 also removes NaN."""
        count = int(factors.count_nonzero())
        kept = slice(count) if factors[:count].all() else factors.nonzero()[:, 0]
        factors = factors[kept]
        for array in self.dense:
            total += (factors @ array[kept].flatten(1)).view(total.shape)
        for each in self.products:
            left = each.left[kept].flatten(0, 1)
            right = (each.right[kept] * factors[:, None, None]).flatten(0, 1)
            if each.is_indexed:
                # One addition to each row of total keeps the rounding error small.
                rows, indices = left.unique(return_inverse=True)
                sums = right.new_zeros(len(rows), right.shape[1]).index_add_(0, indices, right)
                total.view(self.shape).index_add_(0, rows, sums)
            else:
                total += left.T @ right

    def _count_terms(self) -> int:
        return sum(each.left.shape[1] for each in self.products)

    def _needs_dense(self) -> bool:
        return bool(self.dense) or self._count_terms() ** 2 > self.shape.numel()

    def _materialize_terms(self) -> None:
        for each in self.products:
            if each.is_indexed:
                zeros = each.right.new_zeros(len(each.right), *self.shape)
                indices = each.left[:, :, None].expand_as(each.right)
                self.dense.append(zeros.scatter_add_(1, indices, each.right).flatten(1))
            else:
                self.dense.append((each.left.mT @ each.right).flatten(1))
        self.products, self.dense = [], [sum(self.dense[1:], self.dense[0])]


def _compute_norms(vectors: Tensor) -> Tensor:
    norms: Tensor = torch.linalg.vector_norm(vectors, dim=-1)
    return norms


def _compute_magnitudes(products: Products) -> Tensor:
    norms = _compute_norms(products.right)
    return norms if products.is_indexed else norms * _compute_norms(products.left)


def _multiply_left(first: Products, second: Products) -> Tensor:
    """Return the inner product of each left vector of first with each of second."""
    if first.is_indexed and second.is_indexed:
        return first.left[:, :, None] == second.left[:, None, :]
    if first.is_indexed:
        return _multiply_left(second, first).mT
    if second.is_indexed:
        return first.left.gather(2, second.left[:, None, :].expand(-1, first.left.shape[1], -1))
    return first.left @ second.left.mT
