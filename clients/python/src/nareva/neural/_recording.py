"""Runs a loss function of one patient on a batch, and records what their gradients consist of.

torch.vmap keeps the patients apart: the function sees no batch axis, and may use only the
operations in _operations.py. A linear layer or an embedding is recorded as its input and its
output's gradient. For any other use of a parameter, each patient gets a view with its own gradient.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel

from nareva.neural._operations import UnsupportedOperationError, require_supported
from nareva.neural._terms import PatientTerms, Products

_OWNER_ATTRIBUTE = "_nareva_batch"


class PatientMixingError(ValueError):
    """The network would make one patient's gradient depend on another."""


class _Unbatch(torch.autograd.Function):
    """Hands a tensor with its batch axis to a callback, whose result replaces it."""

    @staticmethod
    def forward(tensor: Tensor, marker: Tensor, callback: Any) -> Tensor:
        raise RuntimeError("a network's layer was called outside of its batch")

    @staticmethod
    def setup_context(ctx: Any, inputs: Any, output: Any) -> None:
        pass

    @staticmethod
    def vmap(info: Any, axes: Any, tensor: Tensor, marker: Tensor, callback: Any) -> Any:
        if axes[1] is None:
            raise RuntimeError("compute_loss must not call the network inside its own torch.vmap")
        if axes[0] is None:
            return callback(tensor.expand(info.batch_size, *tensor.shape)), 0
        return callback(tensor.movedim(axes[0], 0)), 0


class BatchRecorder(torch.overrides.TorchFunctionMode):
    """Records one batch. Tensors that leave it have the patient as their first axis."""

    def __init__(self, parameters: Mapping[str, Tensor]) -> None:
        super().__init__()
        self.value_count = 0
        """The size of one patient's inputs and of all operations' results."""
        self._parameters = parameters
        self._names = {id(parameter): name for name, parameter in parameters.items()}
        self._identity = object()
        self._marker = torch.empty(0)
        self._outputs: list[Tensor] = []
        self._handlers: list[Callable[[Tensor], None]] = []
        self._views: dict[str, Tensor] = {}
        self._terms: dict[str, PatientTerms] = {}

    def compute_losses(
        self, compute_loss: Callable[..., Tensor], batch: Sequence[Tensor]
    ) -> Tensor:
        return self.compute_outputs(lambda *rows: compute_loss(*rows).sum(), batch)

    def compute_outputs(self, function: Callable[..., Tensor], batch: Sequence[Tensor]) -> Tensor:
        def compute_recorded_output(*rows: Tensor) -> Tensor:
            self._marker = rows[0]
            _map_tensors(self._claim_tensor, rows)
            with self:
                output = function(*rows)
            return self._require_current(output)

        with torch.enable_grad(), _use_plain_attention():
            outputs: Tensor = torch.vmap(compute_recorded_output)(*batch)
        return outputs

    def compute_terms(self, losses: Tensor) -> dict[str, PatientTerms]:
        """Return the gradients of the parameters that the losses depend on."""
        if losses.requires_grad and self._outputs:
            gradients = torch.autograd.grad(
                losses, self._outputs, torch.ones_like(losses), allow_unused=True
            )
            for handle_gradient, gradient in zip(self._handlers, gradients, strict=True):
                if gradient is not None:
                    handle_gradient(gradient.double())
        # The handlers refer to this object, and a cycle would keep the batch in memory.
        self._handlers.clear()
        return self._terms

    def unbatch_tensor(self, tensor: Tensor) -> Tensor:
        """Return tensor with its batch axis. Only valid during compute_losses."""
        results = []

        def keep_tensor(batched: Tensor) -> Tensor:
            results.append(batched.detach())
            return batched

        with torch._C.DisableTorchFunction():
            _Unbatch.apply(tensor, self._marker, keep_tensor)  # type: ignore[no-untyped-call]
        return results[0]

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        options = options or {}
        require_supported(function)
        _map_tensors(self._require_current, (arguments, options))
        if function is functional.multi_head_attention_forward:
            with self:
                return torch.overrides.redispatch_function(function, types, arguments, options)
        if function is functional.linear:
            result = self._apply_linear(*arguments, **options)
        elif function is functional.embedding:
            result = self._apply_embedding(*arguments, **options)
        elif function is functional.batch_norm and options["training"]:
            raise UnsupportedOperationError(
                "batch_norm with training=True mixes patients; use layer_norm"
            )
        else:
            arguments, options = _map_tensors(self._get_view, (arguments, options))
            result = function(*arguments, **options)
        _map_tensors(self._claim_tensor, result)
        return result

    def _apply_linear(self, input: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
        input = self._get_view(input)
        name, bias_name = self._names.get(id(weight)), self._names.get(id(bias))
        if name is None or weight.dim() != 2 or (bias_name and bias.shape != weight.shape[:1]):  # type: ignore[union-attr]
            return functional.linear(input, *_map_tensors(self._get_view, (weight, bias)))
        inputs = self.unbatch_tensor(input).to(torch.float64, copy=True)

        def handle_gradient(gradient: Tensor) -> None:
            left = gradient.reshape(len(gradient), -1, weight.shape[0])
            right = inputs.reshape(len(inputs), -1, weight.shape[1])
            self._get_terms(name).products.append(Products(left, right))
            if bias_name:
                self._get_terms(bias_name).dense.append(left.sum(1))

        offset = bias.detach() if bias is not None and bias_name else bias
        return self._watch_output(
            functional.linear(input, weight.detach(), offset), handle_gradient
        )

    def _apply_embedding(
        self,
        input: Tensor,
        weight: Tensor,
        padding_idx: int | None = None,
        max_norm: float | None = None,
        scale_grad_by_freq: bool = False,
        **_: Any,
    ) -> Tensor:
        if max_norm is not None or scale_grad_by_freq:
            raise UnsupportedOperationError(
                "an embedding with max_norm or scale_grad_by_freq mixes patients; omit both"
            )
        name = self._names.get(id(weight))
        if name is None:
            return _select_rows(input, weight, padding_idx)
        indices = self.unbatch_tensor(input).to(torch.int64, copy=True)
        indices = indices.reshape(len(indices), -1)

        def handle_gradient(gradient: Tensor) -> None:
            right = gradient.reshape(*indices.shape, weight.shape[1])
            if padding_idx is not None:
                right = right.masked_fill(indices[:, :, None] == padding_idx % len(weight), 0)
            self._get_terms(name).products.append(Products(indices, right))

        return self._watch_output(functional.embedding(input, weight.detach()), handle_gradient)

    def _get_view(self, tensor: Tensor) -> Tensor:
        """Return each patient's own view of a parameter, and any other tensor unchanged."""
        name = self._names.get(id(tensor))
        if name is None:
            return tensor
        if name not in self._views:
            self._views[name] = self._watch_output(
                tensor.detach(),
                lambda gradient: self._get_terms(name).dense.append(
                    gradient.reshape(len(gradient), -1)
                ),
                is_mutable=False,
            )
        return self._views[name]

    def _watch_output(
        self, tensor: Tensor, handle_gradient: Callable[[Tensor], None], *, is_mutable: bool = True
    ) -> Tensor:
        def watch_tensor(batched: Tensor) -> Tensor:
            output = batched if batched.requires_grad else batched.detach().requires_grad_()
            self._outputs.append(output)
            # An in-place activation must not change which value the gradient is of.
            return output.clone() if is_mutable else output

        self._handlers.append(handle_gradient)
        result: Tensor = _Unbatch.apply(tensor, self._marker, watch_tensor)  # type: ignore[no-untyped-call]
        return result

    def _get_terms(self, name: str) -> PatientTerms:
        return self._terms.setdefault(name, PatientTerms(self._parameters[name].shape))

    def _claim_tensor(self, tensor: Tensor) -> Tensor:
        if _is_batched(tensor):
            setattr(tensor, _OWNER_ATTRIBUTE, self._identity)
            self.value_count += tensor.numel()
        return tensor

    def _require_current(self, tensor: Tensor) -> Tensor:
        owner = getattr(tensor, _OWNER_ATTRIBUTE, None)
        if owner is None and _is_batched(tensor):
            raise UnsupportedOperationError(
                "TorchScript, torch.func, an extension or a custom autograd function computed a"
                " tensor, and is not tested to keep the patients of a batch apart; use"
                " nareva.compute_patient_updates"
            )
        if owner is not None and owner is not self._identity:
            raise PatientMixingError(
                "the network or compute_loss keeps a tensor from an earlier call, which mixes"
                " patients; keep no state between calls"
            )
        return tensor


def _is_batched(tensor: Tensor) -> bool:
    return torch.func.debug_unwrap(tensor, recurse=False) is not tensor


def _select_rows(indices: Tensor, table: Tensor, padding_index: int | None) -> Tensor:
    """As functional.embedding, whose batching rule concatenates all patients' tables.

    Its padding_idx would also apply only to the first patient of a batch.
    """
    rows = table.index_select(0, indices.flatten().long()).reshape(*indices.shape, table.shape[1])
    if padding_index is None:
        return rows
    return torch.where(indices[..., None] == padding_index % len(table), rows.detach(), rows)


@contextlib.contextmanager
def _use_plain_attention() -> Iterator[None]:
    """The fused kernels have no batching rule."""
    was_enabled = torch.backends.mha.get_fastpath_enabled()
    torch.backends.mha.set_fastpath_enabled(False)
    try:
        with sdpa_kernel(SDPBackend.MATH):
            yield
    finally:
        torch.backends.mha.set_fastpath_enabled(was_enabled)


def _map_tensors(function: Callable[[Tensor], Tensor], value: Any) -> Any:
    if isinstance(value, Tensor):
        return function(value)
    if isinstance(value, dict):
        return {key: _map_tensors(function, each) for key, each in value.items()}
    if isinstance(value, list | tuple) and not isinstance(value, torch.Size):
        items = [_map_tensors(function, each) for each in value]
        return items if isinstance(value, list) else tuple(items)
    return value
