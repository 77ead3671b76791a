"""Divides a site's patients into batches, and sums their clipped gradients."""

import contextlib
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence

import torch
from torch import Tensor

from nareva.neural._encoders import PatientRecords
from nareva.neural._operations import UnsupportedOperationError
from nareva.neural._recording import BatchRecorder, PatientMixingError
from nareva.neural._terms import PatientTerms
from nareva.patients import MAX_PATIENT_COUNT

LossFunction = Callable[..., Tensor]
Terms = Mapping[str, PatientTerms]
TermFunction = Callable[[BatchRecorder, Sequence[Tensor]], Terms]

_MAX_ROW_COUNT = 1024
_BATCH_VALUE_COUNT = 2**21
# In a multiple of it, no patient is in the scalar remainder of a vectorized loop.
_MIN_BATCH_SIZE = 32


def sum_clipped_gradients(
    network: torch.nn.Module, records: PatientRecords, compute_loss: LossFunction, clip_norm: float
) -> dict[str, Tensor]:
    """Return the sum of each patient's gradient, clipped to clip_norm, by parameter and in float64.

    compute_loss gets one patient's rows of each of records.tensors, and returns their losses, which
    are added. It runs under torch.vmap, with network in evaluation mode. A patient with NaN,
    infinity or an exception adds nothing, and only a patient's first 1,024 rows count.
    """
    parameters = prepare_network(network, records, compute_loss)
    sums = {name: torch.zeros_like(each, dtype=torch.float64) for name, each in parameters.items()}

    def compute_terms(recorder: BatchRecorder, batch: Sequence[Tensor]) -> Terms:
        return recorder.compute_terms(recorder.compute_losses(compute_loss, batch))

    for terms, is_real in iterate_batches(parameters, records, compute_terms):
        add_clipped(sums, terms, is_real, clip_norm, clip_norm)
    return sums


def add_clipped(
    sums: Mapping[str, Tensor], terms: Terms, is_real: Tensor, clip_norm: float, max_norm: float
) -> Tensor:
    """Clip each patient to clip_norm, scale that to max_norm, and add. Return the norms before."""
    squares = torch.zeros_like(is_real, dtype=torch.float64)
    norms = sum((each.compute_squared_norms() for each in terms.values()), squares).sqrt()
    factors = torch.where(is_real & norms.isfinite(), max_norm / norms.clamp_min(clip_norm), 0)
    for name, each in terms.items():
        each.add_to(sums[name], factors)
    return norms


def prepare_network(
    network: torch.nn.Module, records: PatientRecords, compute_loss: LossFunction
) -> dict[str, Tensor]:
    """Return the trained parameters, or refuse the network. No record's value affects that."""
    for name, layer in network.named_modules():
        if isinstance(layer, torch.nn.modules.batchnorm._BatchNorm) and (
            layer.training or not layer.track_running_stats
        ):
            raise PatientMixingError(
                f"layer {name!r} is a {type(layer).__name__}, whose batch statistics mix patients;"
                " use LayerNorm or GroupNorm, or call eval() on it to use its running statistics"
            )
    network.eval()
    parameters: dict[str, Tensor] = {
        name: each for name, each in network.named_parameters() if each.requires_grad
    }
    if not parameters:
        raise ValueError("the network has no parameter with requires_grad")
    for name, parameter in parameters.items():
        if parameter._backward_hooks:
            raise ValueError(
                f"parameter {name!r} has a gradient hook, which batched clipping cannot call; use"
                " nareva.compute_patient_updates"
            )
    device = next(iter(parameters.values())).device
    batches = [_create_blank_batch(records, row_count, device) for row_count in (1, 2, 1)]
    try:
        first, _, second = (
            BatchRecorder(parameters).compute_losses(compute_loss, batch) for batch in batches
        )
    except RuntimeError as error:
        raise ValueError(
            "compute_loss failed under torch.vmap for one or two rows of zeros, as shown above."
            " A function that branches on values, draws random numbers or has a recurrent layer"
            " needs nareva.compute_patient_updates"
        ) from error
    if not torch.equal(first.nan_to_num(), second.nan_to_num()):
        raise PatientMixingError("two calls of compute_loss differ; keep no state between calls")
    if not first.requires_grad:
        raise ValueError("the result of compute_loss depends on no parameter of the network")
    gradients = torch.autograd.grad(first.sum(), list(parameters.values()), allow_unused=True)
    for name, gradient in zip(parameters, gradients, strict=True):
        if gradient is not None:
            raise ValueError(
                f"parameter {name!r} is used by TorchScript, by a custom autograd function or"
                " outside of compute_loss; use nareva.compute_patient_updates"
            )
    return parameters


def iterate_batches(
    parameters: Mapping[str, Tensor], records: PatientRecords, compute_terms: TermFunction
) -> Iterator[tuple[Terms, Tensor]]:
    """Yield each batch's terms, and which of its patients are not padding.

    A batch has patients of one row count, and its size depends only on that count. So the same
    kernels round a patient's gradient, whichever other patients the site has.
    """
    _, row_counts = records.patient_ids.unique(return_counts=True)
    if len(row_counts) > MAX_PATIENT_COUNT:
        raise ValueError(f"records has more than {MAX_PATIENT_COUNT} patients")
    order = records.patient_ids.argsort(stable=True)
    starts = row_counts.cumsum(0) - row_counts
    row_counts = row_counts.clamp_max(_MAX_ROW_COUNT)
    device = next(iter(parameters.values())).device

    def compute_batch(rows: Tensor, size: int) -> Iterator[tuple[Terms, Tensor]]:
        padded = torch.cat([rows, rows[:1].expand(size - len(rows), -1)])
        batch = [each[padded].to(device) for each in records.tensors]
        terms = _try_terms(compute_terms, BatchRecorder(parameters), batch)
        if terms is not None:
            yield terms, torch.arange(size, device=device) < len(rows)
        elif len(rows) > 1:
            for half in rows.chunk(2):
                yield from compute_batch(half, size)
        else:
            sys.stderr.write("skipped a patient whose loss raised an exception\n")

    with _use_one_thread():
        for row_count in row_counts.unique().tolist():
            recorder = BatchRecorder(parameters)
            blank = _create_blank_batch(records, row_count, device)
            terms = _try_terms(compute_terms, recorder, blank)
            size = 1 if terms is None else _select_batch_size(terms, recorder.value_count)
            offsets = starts[row_counts == row_count, None] + torch.arange(row_count)
            for rows in order[offsets].split(size):
                yield from compute_batch(rows, size)


def _try_terms(
    compute_terms: TermFunction, recorder: BatchRecorder, batch: Sequence[Tensor]
) -> Terms | None:
    try:
        return compute_terms(recorder, batch)
    except (PatientMixingError, MemoryError, torch.OutOfMemoryError):
        raise
    except UnsupportedOperationError as error:
        # Only some row counts reach it, so a failure would reveal that a patient has one of them.
        sys.stderr.write(f"warning: the affected patients add nothing: {error}\n")
        return None
    except Exception:  # noqa: BLE001 - No patient may decide whether the site takes part.
        traceback.print_exc(limit=-1)
        return None


def _create_blank_batch(
    records: PatientRecords, row_count: int, device: torch.device
) -> list[Tensor]:
    return [
        each.new_zeros(1, row_count, *each.shape[1:], device=device) for each in records.tensors
    ]


def _select_batch_size(terms: Terms, activation_count: int) -> int:
    value_count = max(
        sum(each.count_values() for each in terms.values()), activation_count // 8, 512
    )
    size = _BATCH_VALUE_COUNT // value_count
    if size >= _MIN_BATCH_SIZE:
        return size - size % _MIN_BATCH_SIZE
    return _MIN_BATCH_SIZE if 2 * size >= _MIN_BATCH_SIZE else 1


@contextlib.contextmanager
def _use_one_thread() -> Iterator[None]:
    """Several threads would divide a loop at any patient, and round that one differently."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)
