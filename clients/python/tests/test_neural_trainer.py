"""A network's rounds, from a snapshot to the site's file. A stand-in sums the statistics."""

import json
import math

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

import nareva

torch = pytest.importorskip("torch")

from nareva import neural  # noqa: E402

NORM_COUNTS = "nareva.gradient_norm_counts"
CLIP_NORM = 0.5
ENCODERS = [neural.Categories(["ward"], 98), neural.Numbers(["ph", "cost"]), neural.Label("died")]


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = neural.CodeEmbedding(98, 2)
        self.normalization = neural.NumberNormalization(2)
        self.output = torch.nn.Linear(4, 1)
        self.loss = neural.BinaryOutput()
        self.register_buffer("offset", torch.zeros(()))
        self.register_buffer("count", torch.tensor(3))

    def compute_loss(self, codes, numbers, labels):
        features = torch.cat([self.embedding(codes).sum(1), self.normalization(numbers)], 1)
        return self.loss(self.output(features)[:, 0] + self.offset, labels=labels)


def create_rows(count):
    random = np.random.default_rng(0)
    wards = ["rare", *random.choice(["icu", "medical"], count - 1, p=[0.1, 0.9])]
    values = zip(wards, random.normal(7.4, 0.02, count), random.lognormal(9, 1, count), strict=True)
    return [f"{i},{i},{ward},{ph},{cost},{i % 5 // 4}" for i, (ward, ph, cost) in enumerate(values)]


def write_snapshot(directory, rows, dialect="CSV, decimal point"):
    columns = {"mrn": "patient_id", "ph": "number", "cost": "text"}
    manifest = {"format": 1, "path": "records.csv", "columns": columns, "dialect": dialect}
    (directory / "manifest.json").write_text(json.dumps(manifest))
    (directory / "records.csv").write_text(
        "\n".join(["nareva_patient,mrn,ward,ph,cost,died", *rows])
    )
    return directory / "records.csv"


class Site:
    def __init__(self, directory):
        self.directory, self.model = directory, directory / "model"

    def run_round(self, rows, loss_scale=1):
        def prepare_training(task):
            network = neural.load_network(Network(), task.weights)
            records = neural.read_records(write_snapshot(self.directory, rows), "mrn", ENCODERS)
            return neural.Training(
                network, records, lambda *tensors: loss_scale * network.compute_loss(*tensors)
            )

        neural.run_network_trainer(prepare_training)
        return load_file(self.directory / "output")

    def read_metadata(self):
        with safe_open(self.model, "numpy") as file:
            return file.metadata()

    def collect_statistics(self, rows, phase_count, loss_scale=1, remaining_rounds=18):
        for phase in range(phase_count):
            sums, weights = self.run_round(rows, loss_scale), load_file(self.model)
            metadata = self.read_metadata()
            for name, (first, _) in json.loads(metadata["run_plan"])["statistics"].items():
                if first == phase:
                    weights[name] = sums[name].astype(np.float32) / CLIP_NORM
            metadata["run_progress"] = json.dumps(
                {"step": phase + 1, "phase_length": 1, "remaining_rounds": remaining_rounds}
            )
            save_file(weights, self.model, metadata)


@pytest.fixture
def site(tmp_path, monkeypatch):
    torch.manual_seed(0)
    neural.save_network(Network(), tmp_path / "model")
    variables = {"MODEL": tmp_path / "model", "OUTPUT": tmp_path / "output", "ROUND": 1}
    for name, value in {**variables, "UNIT": "patient", "CLIP_NORM": CLIP_NORM}.items():
        monkeypatch.setenv(f"NAREVA_{name}", str(value))
    return Site(tmp_path)


def test_stores_and_fills_a_shared_statistics_layer_once(site):
    network = torch.nn.Module()
    network.present = network.earlier = neural.CodeEmbedding(4, 2)
    neural.save_network(network, site.model)
    records = neural.PatientRecords([torch.tensor([1]), torch.tensor([3])], torch.zeros(1))

    def prepare_training(task):
        neural.load_network(network, task.weights)
        return neural.Training(
            network, records, lambda first, second: network.present(first) + network.earlier(second)
        )

    neural.run_network_trainer(prepare_training)

    metadata = site.read_metadata()
    assert "frozen_tensors" not in metadata
    statistics = json.loads(metadata["run_plan"])["statistics"]
    assert statistics.keys() == {"earlier.code_counts", NORM_COUNTS}
    counts = load_file(site.directory / "output")["earlier.code_counts"]
    assert counts.nonzero()[0].tolist() == [1, 3]


@pytest.mark.parametrize(
    "run_trainer",
    [lambda site: site.run_round([]), lambda _: nareva.run_patient_trainer(lambda _: [])],
    ids=["network", "patient"],
)
def test_trial_without_rows_fails_only_in_the_first_task(site, run_trainer, monkeypatch, capsys):
    monkeypatch.setenv("NAREVA_ROUND", "0")
    monkeypatch.setenv("NAREVA_TASK", "main")
    with pytest.raises(ValueError, match="no patient has"):
        run_trainer(site)

    monkeypatch.setenv("NAREVA_TASK", "monthly")
    run_trainer(site)

    assert not any(each.any() for each in load_file(site.directory / "output").values())
    assert "warning: no patient has" in capsys.readouterr().err


def test_saves_adam_and_freezes_no_statistic(site):
    metadata = site.read_metadata()
    assert json.loads(metadata["frozen_tensors"]) == ["offset"]
    assert json.loads(metadata["run_plan"]) == {
        "optimizer": "adam",
        "learning_rate": 0.2,
        "rate_factors": pytest.approx({"embedding.weight": 0.05, "output.bias": 0.05}),
        "statistics_phases": 2,
        "statistics": {
            "embedding.code_counts": [0, 0],
            "normalization.magnitude_counts": [0, 0],
            "normalization.score_counts": [1, 1],
            "loss.label_counts": [0, 0],
            NORM_COUNTS: [1, 2],
        },
    }


def test_lowers_the_rate_of_wide_layers_but_not_of_embeddings(site):
    layers = [torch.nn.Embedding(9, 48), *(torch.nn.Linear(48, 9) for _ in range(3))]
    layers[1].weight, layers[2].weight = layers[0].weight, layers[3].weight
    network = torch.nn.ModuleDict(zip("dcba", layers, strict=True))
    neural.save_network(network, site.model, optimizer=nareva.Adam(learning_rate=0.001))
    plan = json.loads(site.read_metadata()["run_plan"])
    assert (plan["learning_rate"], plan["rate_factors"]) == (0.001, {"a.weight": 0.25})


def test_statistics_standardize_numbers_in_any_unit_and_scale_codes_by_frequency(site):
    site.collect_statistics(create_rows(4000), 2)

    network = neural.load_network(Network(), load_file(site.model))
    codes, numbers, _ = neural.encode_csv(site.directory / "records.csv", ENCODERS)
    outputs = network.normalization(numbers)
    assert outputs.mean(0).tolist() == pytest.approx([0, 0], abs=0.1)
    assert outputs.std(0).tolist() == pytest.approx([1, 1], abs=0.2)
    assert network.normalization(torch.tensor([math.nan, 1e30])).tolist()[0] == 0
    assert network.loss(torch.zeros(())).sigmoid().item() == pytest.approx(0.2, abs=0.001)
    rare, common, uncommon = network.embedding.scales[codes[:, 0]].unique().tolist()
    assert (rare, uncommon / common) == (0, pytest.approx(3, rel=0.1))


@pytest.mark.parametrize("phase", range(3))
def test_one_patient_changes_any_round_by_at_most_the_clip_norm(site, phase):
    rows = create_rows(500)
    site.collect_statistics(rows, phase)
    others = site.run_round(rows)
    changes = []
    for added in [
        ["x,x,icu,7.4,100,1"],
        ["x,x,icu,1e37,-1e-30,1"] * 90,
        ["x,x,other,,,0", "x,x,medical,7,0,1"],
        ["x,x,icu,7.4,100,unknown"],
    ]:
        sums = site.run_round([*added, *rows])
        changes.append(math.sqrt(sum(np.square(sums[n] - others[n]).sum() for n in sums)))

    assert max(changes) == pytest.approx(0.99 * CLIP_NORM, abs=1e-9)


def test_sends_the_negative_gradient_whatever_the_scale_of_the_loss(site):
    rows = create_rows(500)
    initial = site.model.read_bytes()
    biases = []
    for loss_scale in [2**-10, 2**10]:
        site.model.write_bytes(initial)
        site.collect_statistics(rows, 2, loss_scale)
        biases.append(site.run_round(rows[4::5], loss_scale)["output.bias"].item())

    assert biases[0] == pytest.approx(biases[1])
    assert biases[0] > 0.1 * CLIP_NORM * len(rows[4::5])


def test_last_round_has_a_higher_clip_norm(site):
    rows, initial, biases = create_rows(500), site.model.read_bytes(), []
    for remaining_rounds in [1000, 1]:
        site.model.write_bytes(initial)
        site.collect_statistics(rows, 2, remaining_rounds=remaining_rounds)
        biases.append(site.run_round(rows[:1])["output.bias"].item())

    assert biases[0] / biases[1] == pytest.approx(7 / 1.5)


def test_trial_computes_the_gradient_and_requires_one(site, monkeypatch):
    monkeypatch.setenv("NAREVA_ROUND", "0")
    assert site.run_round(create_rows(3))["output.bias"].any()
    with pytest.raises(ValueError, match="no patient has a finite"):
        site.run_round(["x,x,icu,7.4,100,unknown"])


def test_site_without_records_sends_zeros(site):
    assert not any(array.any() for array in site.run_round([]).values())


def test_model_without_a_plan_is_clipped_to_the_clip_norm(site):
    nareva.save_weights(Network(), site.model)
    sums = site.run_round(["x,x,icu,7.4,100,1"], loss_scale=1000)
    assert math.sqrt(sum(np.square(x).sum() for x in sums.values())) == pytest.approx(0.495)


def test_other_trainers_refuse_a_model_with_statistics(site, monkeypatch):
    monkeypatch.setenv("NAREVA_ROUND", "0")
    with pytest.raises(ValueError, match="the model has statistics"):
        nareva.run_trainer(lambda task: task.weights)
    with pytest.raises(ValueError, match="no update has the statistic"):
        nareva.run_patient_trainer(lambda _: [{"output.bias": [1.0]}])


def test_encoders_ignore_case_and_spaces_and_pad_sequences(tmp_path):
    file = tmp_path / "rows.csv"
    file.write_text('Ward,Codes,Last,pH,Died\n ICU,"[I10, e11]",N18,<7,Yes\n\nicu,,i10,?,x\n')
    sequence = neural.CodeSequence(["codes", "last"], 1000, length=2)

    wards, codes, numbers, labels = neural.encode_csv(
        file, [ENCODERS[0], sequence, neural.Numbers(["ph"]), ENCODERS[2]]
    )

    assert wards[0] == wards[1] > 0
    assert codes[1].tolist() == [codes[0, 0], 0] and codes[0, 1] not in (0, codes[0, 0])
    np.testing.assert_equal([numbers[:, 0].numpy(), labels.numpy()], [[7, np.nan], [1, np.nan]])


def test_refuses_decimal_commas_that_the_import_did_not_convert(tmp_path):
    table = write_snapshot(tmp_path, [], "CSV, decimal comma")
    with pytest.raises(ValueError, match="columns.cost.type = 'number'"):
        neural.read_records(table, "mrn", ENCODERS)


@pytest.mark.parametrize("cell", ["4.9 H", '"4,9"', '"1,234.5"', "85+", "≥90", "999", "-9999.0"])
def test_number_that_no_import_read_is_refused_or_missing(tmp_path, monkeypatch, capsys, cell):
    table = write_snapshot(tmp_path, [f"1,1,icu,999,{cell},1.0", "2,2,icu,7,7,0.0"])
    encoders = [neural.Numbers(["ph", "cost"]), neural.Label("died")]

    with pytest.raises(ValueError, match="column 'cost'.*records normalize"):
        neural.encode_csv(table, encoders)

    monkeypatch.setenv("NAREVA_RECORDS", str(table))
    trained = neural.read_records(table, "mrn", encoders).tensors
    for numbers, labels in (trained, neural.encode_csv(table, encoders)):
        np.testing.assert_equal(numbers.numpy(), [[999, np.nan], [7, 7]])
        assert labels.tolist() == [1, 0]
    assert capsys.readouterr().err.count("columns.cost.type = 'number'") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an import applies declarations")
def test_raw_export_gets_the_declared_missing_category(tmp_path):
    (tmp_path / "records.toml").write_text('columns.ward.missing = ["Unknown"]')
    (tmp_path / "today.csv").write_text("mrn,ward\n1,Unknown\n2,\n")

    (wards,) = neural.encode_csv(tmp_path / "today.csv", [ENCODERS[0]])

    assert wards[0] == wards[1]
