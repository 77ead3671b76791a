"""The operations that a network may use.

torch.vmap hides the batch axis, but a batching rule can still mix patients: that of index_fill
concatenates all patients' tensors, so an index that is out of range selects another patient's.
test_neural_operations.py tests every entry of OPERATIONS, and fails for one that it has no case of.
"""

import inspect
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

# Each stands for torch.NAME, Tensor.NAME and Tensor.NAME_, where they exist.
_TENSOR_NAMES = """
    abs absolute acos add addcdiv addcmul addmm all amax amin any arange arccos arcsin arctan
    arctan2 argmax argmin argsort as_tensor asin asinh atan atan2 baddbmm bitwise_and bitwise_not
    bitwise_or bitwise_xor bmm bool broadcast_tensors broadcast_to bucketize cat ceil chunk clamp
    clamp_max clamp_min clip clone concat concatenate contiguous copy cos cosh count_nonzero cpu
    cumprod cumsum diag diag_embed diagonal diff dim div divide dot double einsum eq erf erfc exp
    exp2 expand expand_as expm1 eye fill flatten flip float floor floor_divide fmax fmin fmod frac
    full full_like gather ge greater greater_equal gt hstack index_add index_select inner int
    is_complex is_contiguous is_floating_point isfinite isinf isnan le lerp less less_equal lgamma
    linspace log log10 log1p log2 log_softmax logaddexp logcumsumexp logical_and logical_not
    logical_or logical_xor logit logsumexp long lt masked_fill matmul max maximum mean median min
    minimum mm movedim mul multiply mv nan_to_num nanmean nansum narrow ndimension ne neg negative
    new_full new_ones new_tensor new_zeros norm not_equal numel ones ones_like outer permute pow
    prod ravel reciprocal relu remainder repeat repeat_interleave reshape reshape_as roll round
    rsqrt scatter scatter_add select sigmoid sign sin sinh size softmax sort split split_with_sizes
    sqrt square squeeze stack std std_mean sub subtract sum swapaxes swapdims t take_along_dim tan
    tanh tensor tensor_split tensordot tile to topk trace transpose tril triu true_divide trunc type
    type_as unbind unflatten unfold unsqueeze var var_mean view view_as vstack where xlogy zero
    zeros zeros_like
"""
_OPERATOR_NAMES = """
    and eq floordiv getitem iand invert ior ipow len or pow rdiv rpow rsub setitem xor
"""
_PROPERTY_NAMES = "T device dtype is_cuda is_nested is_sparse layout mT ndim requires_grad shape"
_FUNCTIONAL_NAMES = """
    adaptive_avg_pool1d adaptive_avg_pool2d adaptive_max_pool1d adaptive_max_pool2d alpha_dropout
    avg_pool1d avg_pool2d batch_norm bilinear binary_cross_entropy binary_cross_entropy_with_logits
    celu conv1d conv2d conv_transpose1d conv_transpose2d cosine_similarity cross_entropy dropout
    dropout1d dropout2d elu embedding gelu glu group_norm hardsigmoid hardswish hardtanh huber_loss
    instance_norm interpolate kl_div l1_loss layer_norm leaky_relu linear log_softmax logsigmoid
    max_pool1d max_pool2d mish mse_loss multi_head_attention_forward nll_loss normalize one_hot pad
    poisson_nll_loss prelu relu relu6 rms_norm scaled_dot_product_attention selu silu smooth_l1_loss
    softmax softmin softplus softshrink softsign tanhshrink
"""
_REPLACEMENTS = {
    "embedding": "torch.nn.functional.embedding",
    "embedding_bag": "Embedding and a sum",
    "empty": "zeros",
    "index_fill": "masked_fill or scatter",
}

OPERATIONS: dict[str, Callable[..., Any]] = {
    **{
        f"{prefix}.{name}": getattr(owner, name)
        for stem in _TENSOR_NAMES.split()
        for prefix, owner, name in (
            ("torch", torch, stem),
            ("Tensor", Tensor, stem),
            ("Tensor", Tensor, f"{stem}_"),
        )
        if inspect.isroutine(getattr(owner, name, None))
    },
    **{f"Tensor.__{name}__": getattr(Tensor, f"__{name}__") for name in _OPERATOR_NAMES.split()},
    **{f"Tensor.{name}": getattr(Tensor, name).__get__ for name in _PROPERTY_NAMES.split()},
    **{f"functional.{name}": getattr(functional, name) for name in _FUNCTIONAL_NAMES.split()},
    "Tensor.detach": Tensor.detach,
    "torch.layer_norm": torch.layer_norm,
    "torch._weight_norm": torch._weight_norm,
    "torch.gru_cell": torch.gru_cell,
    "torch.rnn_relu_cell": torch.rnn_relu_cell,
    "torch.rnn_tanh_cell": torch.rnn_tanh_cell,
    "special.expit": torch.special.expit,
    "linalg.norm": torch.linalg.norm,
    "linalg.vector_norm": torch.linalg.vector_norm,
}
_FUNCTIONS = frozenset(OPERATIONS.values())


class UnsupportedOperationError(ValueError):
    """The network uses an operation that is not tested to keep patients apart."""


def require_supported(function: Callable[..., Any]) -> None:
    """Refuse a function that is not in OPERATIONS."""
    # The switch of torch.no_grad has no operand.
    if function not in _FUNCTIONS and function is not torch._C._set_grad_enabled:
        name = torch.overrides.resolve_name(function) or getattr(function, "__name__", "")
        replacement = _REPLACEMENTS.get(name.rpartition(".")[2], "other operations")
        raise UnsupportedOperationError(
            f"{name} is not tested to keep the patients of a batch apart; use {replacement}, or"
            " nareva.compute_patient_updates"
        )
