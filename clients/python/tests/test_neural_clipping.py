"""Batched clipping: it equals a loop over the patients, and one patient's effect is bounded."""

import math

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402
from torch.nn import functional  # noqa: E402

from nareva import neural  # noqa: E402

VOCABULARY_SIZE, WIDTH, LENGTH = 300, 8, 5


class Perceptron(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH, padding_idx=0)
        self.layers = nn.Sequential(
            nn.Linear(WIDTH + 3, 17), nn.ReLU(inplace=True), nn.Linear(17, 9), nn.Tanh()
        )
        self.output = nn.Linear(9, 1, bias=False)
        self.unused = nn.Linear(2, 2)
        self.layers[2].weight.requires_grad_(False)

    def forward(self, codes, numbers):
        return self.output(self.layers(torch.cat([self.embedding(codes).sum(1), numbers], 1)))


class TiedTransformer(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH)
        self.positions = nn.Parameter(torch.randn(LENGTH, WIDTH))
        self.encoder = nn.TransformerEncoder(
            nn.TransformerEncoderLayer(WIDTH, 2, 16, batch_first=True), 1
        )
        self.head = nn.Linear(WIDTH, VOCABULARY_SIZE)
        self.head.weight = self.embedding.weight

    def forward(self, codes, numbers):
        hidden = self.embedding(codes) + self.positions * numbers[:, :1, None]
        is_padding = (codes == 0) & (torch.arange(LENGTH) > 0)
        hidden = self.encoder(self.encoder(hidden, src_key_padding_mask=is_padding))
        return self.head(hidden).log_softmax(2).gather(2, codes.flip(1)[..., None]).mean(1) / 5


class OtherLayers(nn.Module):
    """It attends over a patient's rows, and uses a layer's weight outside of that layer."""

    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH)
        self.convolution = nn.Conv1d(LENGTH, 4, 3, padding=1)
        self.norms = nn.Sequential(nn.GroupNorm(2, 4), nn.BatchNorm1d(4).eval(), nn.RMSNorm(WIDTH))
        self.query = nn.Linear(3, WIDTH)
        self.attention = nn.MultiheadAttention(WIDTH, 2)

    def forward(self, codes, numbers):
        hidden = self.norms(self.convolution(self.embedding(codes))).mean(1)
        attended, _ = self.attention(self.query(numbers), hidden, hidden)
        return (attended @ self.query.weight).sum(1, keepdim=True) + self.query.bias[0]


NETWORKS = [Perceptron, TiedTransformer, OtherLayers]


def create_rows(row_count):
    codes = torch.randint(12, (row_count, LENGTH))
    return [codes, 2 * torch.randn(row_count, 3), torch.rand(row_count, 1).round()]


def create_records(patient_count):
    ids = torch.arange(patient_count)
    ids = ids.repeat_interleave(torch.tensor([1, 1, 1, 2, 3, 20])[ids % 6])
    return neural.PatientRecords(create_rows(len(ids)), ids[torch.randperm(len(ids))])


def create_loss(network):
    def compute_loss(codes, numbers, labels):
        return functional.binary_cross_entropy_with_logits(
            network(codes, numbers), labels, reduction="none"
        )

    return compute_loss


def compute_sum(network, records, clip_norm=1.0, compute_loss=None):
    sums = neural.sum_clipped_gradients(
        network, records, compute_loss or create_loss(network), clip_norm
    )
    return torch.cat([each.flatten() for each in sums.values()])


def add_patient(records, rows):
    """The new patient sorts first, which moves every other one of its row count."""
    tensors = [torch.cat(pair) for pair in zip(rows, records.tensors, strict=True)]
    ids = torch.cat([torch.full((len(rows[0]),), -1), records.patient_ids])
    return neural.PatientRecords(tensors, ids)


@pytest.mark.parametrize("create_network", NETWORKS)
def test_equals_the_sum_of_each_patients_clipped_gradient(create_network):
    torch.manual_seed(1)
    network, records = create_network().eval(), create_records(60)
    parameters = [each for each in network.parameters() if each.requires_grad]
    gradients = []
    for patient in range(60):
        loss = create_loss(network)(*(x[records.patient_ids == patient] for x in records.tensors))
        terms = torch.autograd.grad(loss.sum(), parameters, materialize_grads=True)
        gradients.append(torch.cat([each.flatten() for each in terms]).double())
    norms = torch.stack(gradients).norm(dim=1)
    clip_norm = float(norms.median())
    expected = (clip_norm / norms.clamp_min(clip_norm)) @ torch.stack(gradients)

    assert (compute_sum(network, records, clip_norm) - expected).norm() < 1e-4 * clip_norm


@pytest.mark.parametrize("create_network", NETWORKS)
@pytest.mark.parametrize("seed", range(3))
def test_one_patient_adds_only_its_own_clipped_gradient(create_network, seed):
    """The tolerance is far below float32's, so the others' gradients must keep their bits."""
    torch.manual_seed(seed)
    network, records = create_network(), create_records(200)
    others = compute_sum(network, records, 0.01)
    for scale in [1e-3, 1, 1e4, 1e18, 3e38, math.inf, math.nan]:
        rows = create_rows([1, 2, 3, 20][int(torch.randint(4, ()))])
        rows[1][0] *= scale
        own = compute_sum(network, neural.PatientRecords(rows, torch.zeros(len(rows[0]))), 0.01)

        change = compute_sum(network, add_patient(records, rows), 0.01) - others

        assert (change - own).norm() < 1e-13
        assert change.norm() < 0.01 * (1 + 1e-9)


@pytest.mark.parametrize("seed", range(5))
def test_rows_whose_gradients_cancel_stay_within_the_clip_norm(seed):
    torch.manual_seed(seed)
    network = nn.Linear(64, 64, bias=False).double()
    inputs = 1e12 * torch.randn(64).double() + torch.randn(40, 2, 64).double()
    signs = torch.tensor([[1.0], [-1.0]]).double()
    for rows in inputs:
        records = neural.PatientRecords([rows, signs], torch.zeros(2))
        assert compute_sum(network, records, 1, lambda x, sign: network(x) * sign).norm() <= 1.0001


def test_statistics_over_the_rows_see_only_one_patient():
    torch.manual_seed(0)
    network = nn.Linear(3, 1)
    records = neural.PatientRecords([torch.randn(8, 3)], torch.arange(8))
    sums = neural.sum_clipped_gradients(network, records, lambda x: network(x - x.mean(0)), 10)
    assert (sums["weight"].tolist(), sums["bias"].tolist()) == ([[0, 0, 0]], [8])


def test_skips_only_a_patient_whose_loss_raises(capsys):
    torch.manual_seed(0)
    network, records, rows = Perceptron(), create_records(30), create_rows(1)
    rows[0][0, 0] = VOCABULARY_SIZE

    change = compute_sum(network, add_patient(records, rows)) - compute_sum(network, records)

    assert change.norm() < 1e-12
    assert capsys.readouterr().err.count("skipped a patient") == 1


@pytest.mark.parametrize("code", [-3, 0, 1, 5])
def test_a_computed_embedding_table_keeps_patients_separate(code):
    """PyTorch's batching rule would index one concatenated table, with one padding row in all."""
    torch.manual_seed(0)
    network = nn.Embedding(4, 3, padding_idx=0)
    nn.init.normal_(network.weight)
    nn.utils.parametrize.register_parametrization(network, "weight", nn.Tanh())

    def compute_codes_sum(codes, scales):
        tensors = [torch.tensor(codes), torch.tensor(scales)]
        records = neural.PatientRecords(tensors, torch.arange(len(codes)))
        return compute_sum(network, records, 1, lambda x, scale: network(x).sum(1) * scale)

    own = compute_codes_sum([code], [-100.0])
    change = compute_codes_sum([1, code, 1], [1.0, -100.0, 1.0]) - 2 * compute_codes_sum([1], [1.0])

    assert (change - own).norm() < 1e-12
    assert float(own.norm()) == pytest.approx(1 if code == 1 else 0)


def test_counts_a_patients_first_1024_rows():
    network = nn.Linear(1, 1, bias=False)
    records = neural.PatientRecords([torch.arange(2000.0)[:, None]], torch.zeros(2000))
    assert compute_sum(network, records, 1e9, network).tolist() == [sum(range(1024))]


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function, self.previous, self.call_count = function, 0, 0
        self.linear = nn.Linear(3, 1)

    def forward(self, numbers):
        return self.function(self, numbers)


def add_previous_input(layer, numbers):
    previous, layer.previous = layer.previous, numbers
    return layer.linear(numbers + previous)


def add_call_count(layer, numbers):
    layer.call_count += 1
    return layer.linear(numbers + layer.call_count)


def create_hooked_layer():
    layer = nn.Linear(3, 1)
    layer.weight.register_hook(torch.zeros_like)
    return layer


@pytest.mark.parametrize(
    "apply_operation",
    [torch.erfinv, lambda x: x.index_fill(1, x[0].long(), 0)],
    ids=["unlisted", "mixing"],
)
def test_skips_only_a_patient_who_reaches_an_unsupported_operation(apply_operation, capsys):
    network = Function(lambda f, x: f.linear(apply_operation(x) if len(x) == 3 else x))
    records = neural.PatientRecords([torch.rand(4, 3)], torch.arange(4))

    actual = compute_sum(network, add_patient(records, [torch.rand(3, 3)]), 1, network)

    assert torch.equal(actual, compute_sum(network, records, 1, network))
    assert "is not tested to keep the patients" in capsys.readouterr().err


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize(
    ("create_network", "message"),
    [
        (lambda: nn.Sequential(nn.BatchNorm1d(3)), "'0' is a BatchNorm1d"),
        (lambda: nn.BatchNorm1d(3, track_running_stats=False).eval(), "mix patients"),
        (lambda: Function(lambda _, x: functional.batch_norm(x, None, None, training=True)), "mix"),
        (lambda: Function(lambda f, x: functional.embedding(x.long(), x, max_norm=1)), "max_norm"),
        (lambda: Function(add_previous_input), "from an earlier call"),
        (lambda: Function(add_call_count), "keep no state"),
        (lambda: Function(lambda f, x: f.linear(x) if x.sum() else x), "compute_patient_updates"),
        (lambda: Function(lambda f, x: f.linear(x + torch.randn(3))), "^torch.randn is"),
        (lambda: Function(lambda f, x: f.linear(x.view(3))), "two rows of zeros"),
        (lambda: Function(lambda _, x: functional.embedding_bag(x.long(), x)), "use Embedding"),
        (lambda: Function(lambda f, x: torch.embedding(f.linear(x), x.long())), "^torch.embedding"),
        (lambda: Function(lambda f, x: f.linear(x).index_fill(1, x[0].long(), 0)), "index_fill"),
        (lambda: Function(lambda f, x: f.linear(x).take(x[0].long())), "^torch.Tensor.take is"),
        (lambda: Function(lambda f, x: f.linear(x + torch.empty(3))), "^torch.empty .* use zeros"),
        (lambda: Function(lambda f, x: f.linear(torch.ops.aten.neg(x))), "^aten.neg is"),
        (lambda: nn.Sequential(torch.jit.script(nn.Tanh()), nn.Linear(3, 1)), "TorchScript"),
        (lambda: nn.LSTM(3, 1), "^torch.lstm is"),
        (create_hooked_layer, "'weight' has a gradient hook"),
        (lambda: Function(lambda f, x: x), "depends on no parameter"),
        (lambda: torch.jit.trace(nn.Linear(3, 1), torch.zeros(1, 3)), "TorchScript"),
    ],
)
def test_refuses_a_network_that_it_cannot_separate(create_network, message):
    network = create_network()
    records = neural.PatientRecords([torch.ones(4, 3)], torch.arange(4))
    with pytest.raises(ValueError, match=message):
        neural.sum_clipped_gradients(network, records, network, 1)
