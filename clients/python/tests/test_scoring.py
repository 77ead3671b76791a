"""A scorer's run, from the site's unlabelled table to the file of scores."""

import json

import numpy as np
import pytest
from safetensors import safe_open

import nareva


@pytest.fixture
def run_scorer(tmp_path, monkeypatch):
    """Return a function that calls main on rows of a patient and an age, and returns the scores."""

    def run(main, rows, weights=None, round_number=1):
        manifest = {"format": 1, "path": "records.csv", "columns": {"MRN": "patient_id"}}
        (tmp_path / "manifest.json").write_text(json.dumps(manifest))
        lines = [f"{patient},{patient},{age}\n" for patient, age in rows]
        (tmp_path / "records.csv").write_text("nareva_patient,MRN,Age\n" + "".join(lines))
        nareva.save_weights(weights or {"slope": np.float32([2])}, tmp_path / "model")
        monkeypatch.setenv("NAREVA_MODE", "score")
        monkeypatch.setenv("NAREVA_ROUND", str(round_number))
        for name, file in {"MODEL": "model", "RECORDS": "records.csv", "OUTPUT": "output"}.items():
            monkeypatch.setenv(f"NAREVA_{name}", str(tmp_path / file))
        main()
        with safe_open(tmp_path / "output", "np") as file:
            assert file.metadata() == {"patient_scores": "true"}
            return file.get_tensor("log_odds")

    return run


def score_ages():
    def prepare_scoring(task):
        assert task.records is None
        slope = task.weights["slope"][0]
        return nareva.Scoring(lambda rows: [slope * float(row["age"]) for row in rows], ["age"])

    nareva.run_patient_scorer(prepare_scoring)


def test_scores_are_in_the_order_of_the_table_and_nan_for_a_failed_patient(run_scorer):
    scores = run_scorer(score_ages, [(1, 10), (2, "old"), (3, 30), (1, 40), (2, 50)])
    np.testing.assert_array_equal(scores, [20, np.nan, 60, 80, np.nan])


def test_no_state_passes_between_patients(run_scorer):
    seen_rows = []

    def count_rows(rows):
        seen_rows.extend(rows)
        return [len(seen_rows)] * len(rows)

    scores = run_scorer(
        lambda: nareva.run_patient_scorer(lambda _: nareva.Scoring(count_rows)),
        [(patient, 0) for patient in [0, *range(20)]],
    )
    np.testing.assert_array_equal(scores, [2, 2] + [1] * 19)


def test_no_row_fails_the_trial(run_scorer, capfd):
    """The region sees a failed trial, and the operator selects the table's rows."""
    assert run_scorer(score_ages, [], round_number=0).shape == (0,)
    assert "no record has a score" not in capfd.readouterr().err
    assert np.isnan(run_scorer(score_ages, [(1, "old")], round_number=0)).all()
    assert "no record has a score" in capfd.readouterr().err


def test_trainer_refuses_to_run_as_a_scorer(run_scorer):
    with pytest.raises(RuntimeError, match="the site expects scores"):
        run_scorer(lambda: nareva.run_trainer(lambda task: task.weights), [(1, 10)])


def test_network_sees_one_patient_at_a_time(run_scorer):
    torch = pytest.importorskip("torch")
    from nareva import neural

    def prepare_scoring(task):
        network = neural.load_network(torch.nn.Linear(1, 1, bias=False), task.weights)
        records = neural.read_records(task.records, "mrn", [neural.Numbers(["age"])])
        return neural.Scoring(network, records, lambda ages: network(ages - ages.mean()))

    def score_rows(rows):
        weights = {"weight": np.float32([[2]])}
        return run_scorer(lambda: neural.run_network_scorer(prepare_scoring), rows, weights)

    scores = score_rows([(1, 10), (2, 70), (3, 5), (1, 40), (2, 50), (4, "old")])

    np.testing.assert_array_equal(scores, [-30, 20, 0, 30, -20, np.nan])
    assert score_rows([]).shape == (0,)
