"""Restores the state that a module holds."""

import array
import copy
import sys
from collections import OrderedDict, deque
from collections.abc import Iterable
from functools import partial
from types import MemberDescriptorType, MethodType, ModuleType
from typing import Any

import numpy as np

_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})
# Other threads and the interpreter depend on the state of these packages' objects.
_SHARED_PACKAGES = frozenset(
    {"builtins", "concurrent", "logging", "multiprocessing", "queue", "threading"}
)
# A subclass may override their methods. OrderedDict precedes its base class.
_CONTAINER_TYPES: tuple[Any, ...] = (OrderedDict, dict, list, set, deque)
_UNSET = object()


class StateSnapshot:
    """The attributes and elements of all objects that are reachable from roots.

    Objects and containers are restored in place, because a hook may refer to them. Arrays and
    tensors are replaced by copies, because an operation in place can attach a tensor to a patient's
    autograd graph. Parameters receive the gradients, so they are restored in place. Classes,
    functions and Python modules are not traversed.
    """

    def __init__(self, roots: Iterable[Any]) -> None:
        # Each container has its base type, its contents, and whether they need _copy_arrays.
        self._containers: list[tuple[Any, Any, Any, bool]] = []
        self._slots: list[tuple[Any, MemberDescriptorType, Any]] = []
        self._script_attributes: list[tuple[Any, str, Any]] = []
        # Each parameter has its data, a copy of that, and its requires_grad.
        self._parameters: list[tuple[Any, Any, Any, bool]] = []
        visited: dict[int, Any] = {}
        pending = list(roots)
        while pending:
            value = pending.pop()
            if type(value) not in _SCALAR_TYPES and id(value) not in visited:
                visited[id(value)] = value
                pending += self._save_elements(value) + self._save_attributes(value)
                if is_parameter(value):
                    data = value.data
                    self._parameters.append((value, data, data.clone(), value.requires_grad))

    def restore_state(self) -> None:
        """Undo all changes since the snapshot."""
        for parameter, data, initial_data, requires_grad in self._parameters:
            try:
                parameter.data = data.copy_(initial_data)
            except RuntimeError:  # The elements of an expanded tensor share their memory.
                parameter.data = initial_data.clone()
            parameter.requires_grad = requires_grad
            parameter.grad = None
        copies: dict[int, Any] = {}
        for container, base, contents, has_arrays in self._containers:
            base.clear(container)
            if base is set or (base is dict and not has_arrays):
                base.update(container, contents)
            elif isinstance(container, dict):
                for key, value in contents.items():
                    base.__setitem__(
                        container, key, _copy_arrays(value, copies) if has_arrays else value
                    )
            else:
                base.extend(container, _copy_arrays(contents, copies) if has_arrays else contents)
        for owner, slot, value in self._slots:
            slot.__set__(owner, _copy_arrays(value, copies))
            if value is _UNSET:
                slot.__delete__(owner)
        # TorchScript copies a container on assignment, so the containers are restored first.
        for owner, name, value in self._script_attributes:
            owner.setattr(name, _copy_arrays(value, copies))

    def _save_elements(self, container: Any) -> list[Any]:
        """Return the elements of container, or none if it is another object."""
        if isinstance(container, np.ndarray) and container.dtype == object:
            return list(container.flat)
        if not isinstance(container, dict | list | set | deque | tuple | frozenset):
            return []
        elements = list(container.values() if isinstance(container, dict) else container)
        if not isinstance(container, tuple | frozenset):
            contents = dict(container) if isinstance(container, dict) else tuple(elements)
            has_arrays = any(_copy_arrays(each, {}) is not each for each in elements)
            base = next(each for each in _CONTAINER_TYPES if isinstance(container, each))
            self._containers.append((container, base, contents, has_arrays))
        return elements

    def _save_attributes(self, owner: Any) -> list[Any]:
        """Return the __dict__ of owner, the values of its slots, and its bound arguments."""
        if isinstance(owner, MethodType):
            return [owner.__self__]
        if isinstance(owner, partial):
            return [vars(owner), owner.func, owner.args, owner.keywords]
        torch = sys.modules.get("torch")
        if torch and isinstance(owner, torch.ScriptModule):
            # PyTorch has no public function that lists these attributes.
            iterators = torch._C._jit_debug_module_iterators(owner)
            attributes = [
                (owner, name, value)
                for name, value in iterators["named_attributes"]
                if not isinstance(value, torch.ScriptModule)
            ]
            self._script_attributes += attributes
            return [value for _, _, value in attributes]
        package = type(owner).__module__.partition(".")[0]
        if package in _SHARED_PACKAGES or isinstance(owner, type | ModuleType) or _is_table(owner):
            return []
        values: list[Any] = [vars(owner)] if type(owner).__dictoffset__ else []
        for base in type(owner).__mro__:
            members = vars(base).values() if "__slots__" in vars(base) else ()
            for slot in members:
                if isinstance(slot, MemberDescriptorType):
                    values.append(getattr(owner, slot.__name__, _UNSET))
                    self._slots.append((owner, slot, values[-1]))
        return values


def _is_tensor(value: Any) -> bool:
    return hasattr(type(value), "data_ptr")


def _is_table(value: Any) -> bool:
    return hasattr(type(value), "iloc")


def _is_array(value: Any) -> bool:
    """Include tensors, and the tables of pandas."""
    return (
        isinstance(value, np.ndarray | array.array | bytearray)
        or _is_tensor(value)
        or _is_table(value)
    )


def is_parameter(value: Any) -> bool:
    """Return whether value is a Parameter or a trainable leaf, registered with a module or not."""
    return _is_tensor(value) and (
        (value.requires_grad and value.is_leaf)
        or any(base.__name__ == "Parameter" for base in type(value).__mro__)
    )


def _needs_copy(value: Any) -> bool:
    """Return whether value is a writable array, or a tensor that is no parameter."""
    if isinstance(value, np.ndarray):
        return bool(value.flags.writeable)
    return _is_array(value) and not is_parameter(value)


def _copy_arrays(value: Any, copies: dict[int, Any]) -> Any:
    """Copy an array, or those in a tuple. copies is keyed by id, so that aliases remain aliases."""
    if isinstance(value, tuple):
        elements = [_copy_arrays(element, copies) for element in value]
        if all(new is old for new, old in zip(elements, value, strict=True)):
            return value
        return getattr(value, "_make", type(value))(elements)
    if not _needs_copy(value):
        return value
    if id(value) not in copies:
        copies[id(value)] = value.clone() if _is_tensor(value) else copy.copy(value)
        if _is_tensor(value):
            # clone omits the attributes, whose dictionary is restored in place.
            copies[id(value)].__dict__ = vars(value)
    return copies[id(value)]
