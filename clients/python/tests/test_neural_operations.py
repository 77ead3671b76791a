"""Every operation that nareva.neural accepts keeps the patients of a batch apart."""

import itertools
import math
from functools import partial

import pytest

torch = pytest.importorskip("torch")

from nareva.neural import _operations  # noqa: E402
from nareva.neural._clipping import _use_one_thread  # noqa: E402
from nareva.neural._recording import BatchRecorder  # noqa: E402

pytestmark = pytest.mark.filterwarnings(
    "ignore:There is a performance drop", "ignore:An output with"
)

PATIENT_COUNT, CHANGED_INDEX, SIZE = 32, 13, 4
# A call's operands: f is the operation, x, y and z are matrices of numbers from 0.1 to 0.9, i is a
# matrix of indices, and m and n are masks. Several calls are separated by semicolons.
CALLS = {
    """abs asinh atan bool ceil clone contiguous cos cosh detach dim double erf exp expm1 flatten
    float floor frac int is_complex is_contiguous is_floating_point isfinite isinf isnan log log10
    log1p log2 logit long nan_to_num neg numel ones_like reciprocal relu round rsqrt sigmoid sign
    sin sinh size sqrt square squeeze t tan tanh tril triu trunc zero zeros_like diag_embed diagonal
    diff __len__ T device dtype is_cuda is_nested is_sparse layout mT ndim shape celu elu gelu glu
    hardsigmoid hardswish hardtanh leaky_relu logsigmoid mish normalize relu6 selu silu softplus
    softshrink softsign tanhshrink cpu expit ndimension""": "f(x)",
    "absolute acos arccos arcsin arctan asin erfc exp2": "f(x)",
    "lgamma negative ravel trace": "f(x)",
    """arctan2 divide fmax fmin greater greater_equal inner less less_equal multiply not_equal
    subtract true_divide xlogy""": "f(x, y); f(x, y[0])",
    "bitwise_not": "f(m)",
    "bitwise_xor": "f(m, n)",
    "bucketize": "f(x, torch.tensor([0.3, 0.6]))",
    "concatenate": "f([x, y])",
    "logcumsumexp": "f(x, 0); f(x, -1)",
    "swapdims": "f(x, 0, 1)",
    "split_with_sizes": "f(x, [1, 3])",
    "std_mean var_mean": "f(x); f(x, dim=0); f(x, dim=-1)",
    "tensor_split": "f(x, 2)",
    "unfold": "f(x, 0, 2, 1); f(x, 1, 2, 2)",
    "_weight_norm": "f(x, y[:, :1], 0)",
    "requires_grad": "f(i)",
    "diag": "f(x); f(x[0])",
    """add atan2 div eq fmod ge gt le logaddexp lt maximum minimum mul ne pow remainder
    sub copy __eq__ __pow__ __rdiv__ __rpow__ __rsub__ broadcast_tensors
    """: "f(x, y); f(x, y[0])",
    """expand_as mm reshape_as type_as view_as binary_cross_entropy binary_cross_entropy_with_logits
    cosine_similarity huber_loss l1_loss mse_loss poisson_nll_loss smooth_l1_loss""": "f(x, y)",
    "floor_divide __floordiv__": "f(i, 2); f(x.detach(), y.detach())",
    # PyTorch cannot differentiate these under torch.vmap.
    "Tensor.asinh_": "f(i.float())",
    "Tensor.cumprod_": "f(x.detach(), 0)",
    "Tensor.pow_ __ipow__": "f(x.detach(), 2); f(x.detach(), y.detach())",
    "kl_div": "f(x, y, reduction='sum')",
    "matmul": "f(x, y); f(x, y[0]); f(x[0], y); f(x.expand(2, 4, 4), y)",
    "addcdiv addcmul addmm lerp": "f(x, y, z)",
    "bmm": "f(x[None], y[None])",
    "baddbmm": "f(x[None], y[None], z[None])",
    "dot outer": "f(x[0], y[0])",
    "mv": "f(x, y[0])",
    "tensordot": "f(x, y, 1)",
    "einsum": "f('ij,kj->ik', x, y)",
    """amax amin argmax argmin argsort count_nonzero mean median nanmean nansum norm prod sort std
    sum unbind var vector_norm""": "f(x); f(x, dim=0); f(x, dim=-1)",
    "max min": "f(x); f(x, 0); f(x, -1); f(x, y)",
    "cumprod cumsum log_softmax logsumexp softmax softmin unsqueeze": "f(x, 0); f(x, -1)",
    "all any": "f(m); f(m, 0)",
    "bitwise_and bitwise_or": "f(m, n)",
    "type": "f(x, torch.float64)",
    "instance_norm": "f(x[None], weight=y[0], bias=z[0])",
    "interpolate": "f(x[None], 6); f(x[None], 6, mode='linear')",
    "logical_not __invert__": "f(m)",
    "logical_and logical_or logical_xor __and__ __iand__ __ior__ __or__ __xor__": "f(m, n)",
    "clamp clip": "f(x, 0.3, 0.7); f(x, y)",
    "clamp_max clamp_min": "f(x, 0.5); f(x, y)",
    "fill full_like chunk split topk repeat_interleave": "f(x, 2)",
    "roll": "f(x, 1); f(x, 1, 0)",
    "flip": "f(x, [0])",
    "cat concat hstack stack vstack": "f([x, y])",
    "broadcast_to expand repeat tile": "f(x, (2, 4, 4))",
    "new_ones new_zeros reshape view": "f(x, (2, 8))",
    "new_full": "f(x, (2,), 3)",
    "new_tensor": "f(x, [1, 2])",
    "movedim select swapaxes transpose": "f(x, 0, 1)",
    "permute": "f(x, (1, 0))",
    "narrow": "f(x, 0, 1, 2)",
    "unflatten": "f(x, 0, (2, 2))",
    "to": "f(x, torch.float64); f(i, x)",
    "arange eye ones zeros": "x + f(4)",
    "full": "x + f((4,), 2.0)",
    "linspace": "x + f(0, 1, 4)",
    "tensor": "x + f([1, 2, 3, 4])",
    "as_tensor": "f(x); x + f([1, 2, 3, 4])",
    "torch.where": "f(m, x, y)",
    "Tensor.where": "f(x, m, y)",
    "masked_fill": "f(x, m, 2)",
    "gather": "f(x, 0, i); f(x, 1, i)",
    "take_along_dim": "f(x, i, 0); f(x, i)",
    "index_select": "f(x, 0, i[0]); f(x, 1, i[0])",
    "index_add": "f(x, 0, i[0], y); f(x, 1, i[0], y)",
    "scatter": "f(x, 0, i, y); f(x, 1, i, 2.0)",
    "scatter_add": "f(x, 0, i, y); f(x, 1, i, y)",
    "__getitem__": "f(x, i); f(x, i[0, 0]); f(x, (i, i.T)); f(x, (..., i)); f(x, (slice(1), None))",
    "__setitem__": "f(x, i[0], y[0]) or x; f(x, (..., i[0]), 2.0) or x; f(x, 1, y[0]) or x",
    "one_hot": "f(i, 4)",
    "cross_entropy": "f(x, i[0]); f(x, y); f(x, y, label_smoothing=0.1);"
    " f(x, i[0], torch.arange(1.0, 5), ignore_index=1)",
    "nll_loss": "f(x, i[0]); f(x, i[0], y[0].detach(), ignore_index=1)",
    "embedding": "f(i, x); f(i, x, 1)",
    "linear": "f(x, y); f(x, y, z[0])",
    "bilinear": "f(x, y, z[None])",
    "prelu": "f(x, y[0])",
    "pad": "f(x, (1, 2)); f(x, (1, 2), 'reflect');"
    " f(x, (1, 2), 'replicate'); f(x, (1, 2), 'circular')",
    "alpha_dropout dropout dropout1d": "f(x, 0.5, False)",
    "dropout2d": "f(x[None, None], 0.5, False)",
    "adaptive_avg_pool1d adaptive_max_pool1d avg_pool1d max_pool1d": "f(x, 2); f(x[None], 3)",
    "adaptive_avg_pool2d adaptive_max_pool2d avg_pool2d max_pool2d": "f(x[None], 2)",
    "conv1d conv_transpose1d": "f(x[None], y.view(4, 4, 1), z[0]); f(x, y.view(4, 1, 4), groups=4)",
    "conv2d conv_transpose2d": "f(x[None, None], y[None, None, :2], z[0, :1], padding=1)",
    "batch_norm": "f(x, torch.zeros(4), torch.ones(4), y[0], z[0]);"
    " f(x, y[0].detach(), z[0].detach())",
    "group_norm": "f(x[None], 2, y[0], z[0])",
    "layer_norm": "f(x, (4,), y[0], z[0])",
    "rms_norm": "f(x, (4,), y[0])",
    "gru_cell": "f(x, y, z.repeat(3, 1), z.repeat(3, 1))",
    "rnn_relu_cell rnn_tanh_cell": "f(x, y, z, z)",
    "scaled_dot_product_attention": "f(x, y, z, m); f(x, y, z, is_causal=True)",
    "multi_head_attention_forward": "f(x, y, y, 4, 2, z.repeat(3, 1), None, None, None,"
    " False, 0, z, None, False, m[0] & (torch.arange(4) > 0))",
}  # fmt: skip
CALLS_BY_NAME = {name: calls for names, calls in CALLS.items() for name in names.split()}
EXTREME_VALUES = {
    torch.float32: [math.nan, math.inf, -3e38, 0.5],
    torch.int64: [-1, SIZE, -SIZE - 1, SIZE + 1],
    torch.bool: [False, True, False, True],
}


def create_operand(name):
    shape = (PATIENT_COUNT, SIZE, SIZE)
    if name in "xyz":
        return 0.1 + 0.8 * torch.rand(shape)
    return torch.randint(SIZE, shape) if name == "i" else torch.rand(shape) < 0.5


def evaluate_call(call, function, operands):
    """Return the call's results, and then its operands, which it may change, as one vector."""
    copies = {name: each.clone() for name, each in operands.items()}
    result = eval(call, {"f": function, "torch": torch}, copies)
    results = result if isinstance(result, tuple) else [result]
    tensors = [each for each in [*results, *copies.values()] if isinstance(each, torch.Tensor)]
    return torch.cat([each.flatten().double() for each in tensors])


def append_gradients(outputs, inputs):
    """Return outputs, followed on the last axis by the gradients of a weighted sum of them."""
    inputs = [each for each in inputs if each.requires_grad]
    if not outputs.requires_grad:
        return outputs
    weights = torch.linspace(1, 2, outputs.shape[-1]).double().expand_as(outputs)
    gradients = torch.autograd.grad(outputs, inputs, weights, materialize_grads=True)
    return torch.cat([outputs.detach(), *(each.flatten(-2) for each in gradients)], -1)


def copy_inputs(tensors):
    return [each.clone().requires_grad_(each.is_floating_point()) for each in tensors]


def assert_separate(call, function, batched, shared):
    def compute_row(*rows):
        return evaluate_call(call, function, dict(zip(batched, rows, strict=True)) | shared)

    def compute_batch(tensors):
        inputs = copy_inputs(tensors)
        return append_gradients(BatchRecorder({}).compute_outputs(compute_row, inputs), inputs)

    assert_equal = partial(torch.testing.assert_close, rtol=0, atol=0, equal_nan=True, msg=call)
    tensors = list(batched.values())
    expected = compute_batch(tensors)
    for index in (0, CHANGED_INDEX):
        inputs = copy_inputs(each[index] for each in tensors)
        alone = append_gradients(compute_row(*inputs), inputs)
        assert_equal(expected[index], alone, rtol=1e-3, atol=1e-4)
    assert_equal(compute_batch(each.roll(5, 0) for each in tensors), expected.roll(5, 0))
    is_unchanged = torch.arange(PATIENT_COUNT) != CHANGED_INDEX
    for position, operand in enumerate(tensors):
        for value in EXTREME_VALUES[operand.dtype]:
            changed = [each.clone() for each in tensors]
            changed[position][CHANGED_INDEX] = value
            try:
                actual = compute_batch(changed)
            except (IndexError, RuntimeError):
                # The package divides such a batch, and skips only the patient that raises.
                continue
            assert_equal(actual[is_unchanged], expected[is_unchanged])


def assert_all_separate(calls, function, *, is_in_place=False):
    """Test each division of the operands into patients' tensors and constants."""
    torch.manual_seed(0)
    for call in calls.split("; "):
        names = [name for name in compile(call, "", "eval").co_names if name in set("xyzimn")]
        operands = {name: create_operand(name) for name in names}
        for count in range(1, len(names) + 1):
            for batched_names in itertools.combinations(names, count):
                if is_in_place and names[0] not in batched_names:
                    continue  # torch.vmap refuses to write patients' values to a constant.
                batched = {name: operands[name] for name in batched_names}
                shared = {name: operands[name][0] for name in names if name not in batched}
                with _use_one_thread():
                    assert_separate(call, function, batched, shared)


@pytest.mark.parametrize("name", _operations.OPERATIONS)
def test_operation_keeps_patients_apart(name):
    stem = name.partition(".")[2]
    is_in_place = stem in ("__iand__", "__ior__", "__ipow__", "__setitem__")
    if stem.endswith("_") and not stem.endswith("__"):
        stem, is_in_place = stem[:-1], True
    calls = CALLS_BY_NAME.get(name) or CALLS_BY_NAME[stem]
    assert_all_separate(calls, _operations.OPERATIONS[name], is_in_place=is_in_place)


@pytest.mark.parametrize(
    ("call", "function"),
    [
        ("f(x, 0, i[0], 2.0)", torch.index_fill),
        ("f(x, i)", torch.embedding),
    ],
)
def test_detects_a_batching_rule_that_mixes_patients(call, function, monkeypatch):
    monkeypatch.setattr(_operations, "_FUNCTIONS", _operations._FUNCTIONS | {function})
    with pytest.raises(AssertionError):
        assert_all_separate(call, function)
