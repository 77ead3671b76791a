"""Model files, and the conversion of NumPy and PyTorch tensors to them.

Tied tensors, which have several names for the same memory, are stored once. The metadata key
`tied_weights` holds a JSON object from each other name to the stored one. The key
`frozen_tensors` holds a JSON array of the stored names that no round changes. The key
`tensor_order` holds a JSON array of all names, since a site sorts the tensors.
"""

import json
import re
import warnings
from collections.abc import Collection, Hashable, Mapping
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

import numpy as np
import safetensors.numpy
from numpy.typing import ArrayLike, NDArray

Weights = dict[str, NDArray[np.float32]]

_TIED_WEIGHTS_KEY = "tied_weights"
_FROZEN_TENSORS_KEY = "frozen_tensors"
_TENSOR_ORDER_KEY = "tensor_order"
# The national tier refuses a model that does not freeze these names.
_RUNNING_STATISTIC = re.compile(
    r"((running|moving)_|\._)(mean|var|variance)(:\d+)?$|(^|[./])batch_stats[./]"
)


@runtime_checkable
class Module(Protocol):
    """The part of torch.nn.Module that this package uses."""

    def state_dict(self, *, keep_vars: bool) -> Mapping[str, Any]: ...


def read_weights(path: Path) -> tuple[Weights, dict[str, str]]:
    """Return a file's arrays in their saved order, and the stored name of each tied name."""
    with safetensors.safe_open(path, framework="numpy") as file:  # type: ignore[no-untyped-call, unused-ignore]
        stored_names = file.keys()
        weights: Weights = {name: file.get_tensor(name) for name in stored_names}
        metadata = file.metadata() or {}
    ties: dict[str, str] = json.loads(metadata.get(_TIED_WEIGHTS_KEY, "{}"))
    weights |= {name: weights[stored_name] for name, stored_name in ties.items()}
    names = [*json.loads(metadata.get(_TENSOR_ORDER_KEY, "[]")), *sorted(weights)]
    return {name: weights[name] for name in names if name in weights}, ties


def read_metadata(path: Path) -> dict[str, str]:
    with safetensors.safe_open(path, framework="numpy") as file:  # type: ignore[no-untyped-call, unused-ignore]
        return file.metadata() or {}


def encode_weights(
    model: Module | Mapping[str, ArrayLike],
    frozen: Collection[str] | None,
    extra_metadata: Mapping[str, str],
) -> bytes:
    """Return the file of model, which stores tied tensors once and names the frozen ones."""
    # A lazy mapping returns temporary arrays, whose reused addresses would look like ties.
    weights = dict(model.state_dict(keep_vars=True) if isinstance(model, Module) else model)
    converted = convert_weights(weights)
    ties = _find_ties(weights, [name for name, array in converted.items() if array.size])
    stored = {name: array for name, array in converted.items() if name not in ties}
    if frozen is None:
        frozen = _find_untrained(weights, isinstance(model, Module))
    if isinstance(frozen, str):
        raise TypeError(f"frozen must be a collection of tensor names, got the string {frozen!r}")
    frozen = set(frozen)  # An iterator can be read only once.
    if unknown_names := frozen - weights.keys():
        raise ValueError(f"frozen names {min(unknown_names)!r}, which is not in the model")
    frozen_names = {
        ties.get(name, name)
        for name in converted
        if name in frozen or _RUNNING_STATISTIC.search(name)
    }
    if frozen_names and frozen_names == stored.keys():
        raise ValueError("every tensor is frozen, so no round could change the model")
    entries = {
        _TIED_WEIGHTS_KEY: ties,
        _FROZEN_TENSORS_KEY: sorted(frozen_names),
        _TENSOR_ORDER_KEY: [] if list(converted) == sorted(converted) else list(converted),
    }
    metadata = {key: json.dumps(value) for key, value in entries.items() if value}
    return safetensors.numpy.save(stored, {**metadata, **extra_metadata} or None)


def convert_weights(weights: Mapping[str, ArrayLike]) -> Weights:
    """Return the tensors as contiguous float32 arrays, without integer and Boolean buffers."""
    if not isinstance(weights, Mapping):
        raise TypeError(f"expected a mapping from names to tensors, got {type(weights).__name__}")
    converted: Weights = {}
    for name, tensor in weights.items():
        try:
            array = convert_tensor(tensor)
            if array.dtype.kind in "biu":
                continue
            converted[name] = array.astype(np.float32, order="C", casting="same_kind")
        except (TypeError, ValueError) as error:
            raise TypeError(
                f"entry {name!r} of type {type(tensor).__name__} is not a tensor of real numbers;"
                " pass a mapping without it"
            ) from error
        if not np.isfinite(converted[name]).all():
            raise ValueError(
                f"tensor {name!r} holds NaN or infinity; if it is a constant mask, omit it,"
                " as register_buffer does with persistent=False"
            )
    return converted


def is_tied(first: ArrayLike, second: ArrayLike) -> bool:
    """Return whether both are the same view of the same memory."""
    view = _locate_tensor(first)
    return view is not None and view == _locate_tensor(second)


def _find_untrained(weights: Mapping[str, Any], is_module: bool) -> set[str]:
    """Return the names of the PyTorch buffers and parameters that have no gradient."""
    names = {name for name, tensor in weights.items() if not getattr(tensor, "requires_grad", True)}
    if is_module:
        return names
    has_gradient = any(getattr(tensor, "requires_grad", False) for tensor in weights.values())
    # In a mapping, a buffer cannot be distinguished from a detached parameter.
    parameter_names = {name for name in names if has_gradient and _is_parameter(weights[name])}
    if names != parameter_names:
        warnings.warn(
            "state_dict() does not show which tensors are trained, so its tensors, except running"
            " statistics, will receive privacy noise; pass the module itself, or set frozen",
            stacklevel=4,
        )
    return parameter_names


def _is_parameter(value: Any) -> bool:
    return any(base.__name__ == "Parameter" for base in type(value).__mro__)


def _find_ties(weights: Mapping[str, ArrayLike], names: Collection[str]) -> dict[str, str]:
    """Map each tied name to the first, in sorted order, of the names that share its memory."""
    names_by_address: dict[Hashable, str] = {}
    ties = {}
    for name in sorted(names):
        view = _locate_tensor(weights[name])
        stored_name = name if view is None else names_by_address.setdefault(view[0], name)
        if stored_name == name:
            continue
        if not is_tied(weights[name], weights[stored_name]):
            raise ValueError(
                f"tensors {stored_name!r} and {name!r} are different views of the same memory;"
                " keep one parameter, and transpose or slice it in the forward pass"
            )
        ties[name] = stored_name
    return ties


def convert_tensor(tensor: Any) -> NDArray[Any]:
    """Return an array or a PyTorch tensor as a NumPy array."""
    if hasattr(tensor, "data_ptr"):
        tensor = tensor.detach().cpu()
        if getattr(tensor, "is_sparse", False):
            # to_dense of PyTorch 2.13 returns zeros for a single value with stride 0.
            tensor = tensor.coalesce()
            values = convert_tensor(tensor.values())
            dense = np.zeros(tuple(tensor.shape), values.dtype)
            dense[tuple(convert_tensor(tensor.indices()))] = values
            return dense
        # NumPy has no bfloat16.
        is_narrow = tensor.is_floating_point() and tensor.element_size() < 4
        return np.asarray(tensor.float() if is_narrow else tensor)
    return np.asarray(tensor)


def _locate_tensor(tensor: Any) -> tuple[Hashable, Hashable] | None:
    """Return the address and the memory layout of an array or a PyTorch tensor."""
    if hasattr(tensor, "data_ptr"):
        return (tensor.device, tensor.data_ptr()), (tensor.shape, tensor.stride(), tensor.dtype)
    if isinstance(tensor, np.ndarray):
        return tensor.ctypes.data, (tensor.shape, tensor.strides, tensor.dtype)
    return None
