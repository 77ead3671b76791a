"""Networks learn with save_network's defaults. A stand-in adds the noise and takes Adam's steps."""

import dataclasses
import itertools
import json
import math

import pytest
from safetensors import safe_open
from safetensors.numpy import load_file

import nareva
from nareva._plan import parse_run_state

torch = pytest.importorskip("torch")

from nareva import neural  # noqa: E402
from nareva.neural._trainer import sum_contributions  # noqa: E402

PATIENT_COUNT = 2000
ROUND_COUNT = 20
# In clip norms: the noise per patient of 32,000 patients in 20 rounds at epsilon 3.
NOISE_DEVIATION = 9.6 * PATIENT_COUNT / 32_000
MOMENTUM = 0.6


class Network(torch.nn.Module):
    """Without hidden_widths, the example of docs/reference/neural-networks.md with fewer codes."""

    def __init__(self, hidden_widths):
        super().__init__()
        self.codes = neural.CodeEmbedding(9, 32)
        self.numbers = neural.NumberNormalization(2)
        layers = []
        for input_width, output_width in itertools.pairwise([34, *hidden_widths, 1]):
            layers += [torch.nn.Linear(input_width, output_width), torch.nn.ReLU()]
        self.head = torch.nn.Sequential(*layers[:-1])
        self.output = neural.BinaryOutput()

    def forward(self, codes, numbers, labels=None):
        features = torch.cat([self.codes(codes).sum(1), self.numbers(numbers)], 1)
        return self.output(self.head(features)[:, 0], labels)


def generate_patients(count):
    """Return the tensors of wards, of ages and pH, and of labels, and the true log-odds."""
    wards, scores = torch.randint(1, 9, (count, 1)), torch.randn(count, 2)
    log_odds = -2.1 + 0.15 * (wards[:, 0] - 4.5) + scores @ torch.tensor([0.8, -0.8])
    numbers = torch.tensor([60, 7.4]) + scores * torch.tensor([15, 0.08])
    return [wards, numbers, torch.bernoulli(log_odds.sigmoid())], log_odds


def read_metadata(path):
    with safe_open(path, "numpy") as file:
        return file.metadata()


def simulate_run(network, records, model_path):
    """Return the weights after the server steps of PlannedStep.java, with one round a phase."""
    weights, metadata = load_file(model_path), read_metadata(model_path)
    plan, run = json.loads(metadata["run_plan"]), parse_run_state(metadata)
    moments, squares = dict.fromkeys(weights, 0), dict.fromkeys(weights, 0)
    step_count = ROUND_COUNT - run.statistics_phases
    for index in range(ROUND_COUNT):
        run = dataclasses.replace(
            run,
            phase=min(index, run.statistics_phases),
            completed_fraction=index / (ROUND_COUNT - 1),
        )
        training = neural.Training(neural.load_network(network, weights), records, network)
        sums = sum_contributions(training, nareva.TrainingTask(weights, None, 1, ""), run, 0.99)
        step = index + 1 - run.statistics_phases
        default_rate = 0.065 / math.sqrt(step_count) * (1 - (step - 1) / step_count)
        for name, total in sorted(sums.items()):
            noisy = (total.float() / NOISE_DEVIATION + torch.randn(total.shape)).numpy()
            if name in run.statistics:
                count = index - run.statistics[name][0]
                weights[name] = (weights[name] * math.sqrt(count) + noisy) / math.sqrt(count + 1)
            elif run.is_training:
                moments[name] = MOMENTUM * moments[name] + noisy
                squares[name] += (noisy**2 - squares[name]) / step
                rate = plan.get("learning_rate", default_rate) * plan["rate_factors"].get(name, 1)
                rate *= (1 - MOMENTUM) / (1 - MOMENTUM ** (step + 1))
                direction = (MOMENTUM * moments[name] + noisy) / squares[name].clip(1) ** 0.5
                weights[name] = weights[name] + rate * direction
    return weights


@pytest.mark.parametrize("hidden_widths", [[], [8]], ids=["linear", "one_hidden_layer"])
def test_shallow_network_learns_most_of_the_true_risk(tmp_path, hidden_widths):
    torch.manual_seed(0)
    records = neural.PatientRecords(
        generate_patients(PATIENT_COUNT)[0], torch.arange(PATIENT_COUNT)
    )
    (wards, numbers, _), true_log_odds = generate_patients(5000)
    network = Network(hidden_widths)
    neural.save_network(network, tmp_path / "model")

    neural.load_network(network, simulate_run(network, records, tmp_path / "model"))

    true_risks = true_log_odds.sigmoid()
    errors = network(wards, numbers).sigmoid() - true_risks
    explained_variance = 1 - errors.square().mean() / true_risks.var()
    assert explained_variance.item() > 0.75


def test_deep_network_keeps_the_schedule_of_the_server(tmp_path):
    neural.save_network(Network([48, 24]), tmp_path / "model")

    plan = json.loads(read_metadata(tmp_path / "model")["run_plan"])
    assert "learning_rate" not in plan
    assert plan["rate_factors"] == {
        "head.0.weight": 12 / 34,
        "head.2.weight": 12 / 48,
        "head.4.weight": 12 / 24,
    }


def test_frozen_layers_do_not_count_toward_the_depth(tmp_path):
    network = Network([48, 24])
    network.head[:-1].requires_grad_(False)
    neural.save_network(network, tmp_path / "model")

    assert json.loads(read_metadata(tmp_path / "model")["run_plan"])["learning_rate"] == 0.2
