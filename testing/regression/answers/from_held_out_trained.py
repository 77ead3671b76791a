"""`evaluate` of a `--from` task must score only patients who did not train the model.

The task holds out 0.5 of the patients and its source 0.1. In the control, both hold out 0.1.
"""

import json
import math
import random

from answer_federation import AnswerFederation, write_csv

from harness.scenario import log_message, run_on_federation

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncode_lists = ["diagnoses"]\n'
CODE_COUNT = 2000


def create_rows(seed, row_count):
    generator = random.Random(seed)
    rows = [["mrn", "diagnoses", "readmitted"]]
    for row in range(row_count):
        codes = generator.sample(range(CODE_COUNT), 6)
        log_odds = -1.5 + sum(0.35 * (code % 3 - 1) for code in codes)
        label = int(generator.random() < 1 / (1 + math.exp(-log_odds)))
        rows.append([f"P{seed}x{row}", " ".join(f"C{code}" for code in codes), label])
    return rows


def check_evaluation(federation, is_control):
    tables = '[model]\ndimension = 131072\n[privacy]\nunit = "patient"\nshare = 0.6\nplanned_rounds = 6\n'
    federation.create_from_exports([create_rows(seed, 8000) for seed in range(8)], tables + RECORDS)
    test_path = federation.work_directory / "test.csv"
    write_csv(test_path, create_rows(99, 100000))
    federation.join_task("evaluation-*", 0.3)
    federation.start_and_wait()
    federation.require_version(6, 400)

    fraction = 0.1 if is_control else 0.5
    task = f'id = "monthly"\n[privacy]\nshare = 0.025\nplanned_rounds = 4\n{RECORDS}'
    path = federation.write_file("monthly.toml", f"{task}evaluation.held_out_fraction = {fraction}\n")
    result = federation.run_command("task", "add", federation.directory, path, "--from", "main")
    log_message(f"task add exited with {result.returncode}:\n{result.stderr}{result.stdout}")
    if result.returncode:
        return result.returncode == 2 and "held_out_fraction" in result.stderr, "task add refuses the task"
    federation.run_checked("task", "pause", federation.directory, "monthly")
    command = ("evaluate", federation.directory, "monthly:0", "--share", 0.3, "--record-limit", 1, "--yes")
    rows = json.loads(federation.run_checked(*command, "--json"))["rows"]
    log_message(rows)
    model = federation.download_model("monthly", "--version", 0)
    federation.kill_processes(*federation.processes)
    expected = federation.evaluate_locally(model, test_path)["auc"]
    actual = next(row for row in rows if row["statistic"] == "auc")
    # The tolerance is the 95% margin of `expected`.
    return actual["lower"] - 0.005 <= expected <= actual["upper"] + 0.005, (
        f"the held-out AUC is {actual['estimate']} ({actual['lower']} to {actual['upper']}); on new patients it is {expected:.4f}"
    )


run_on_federation(AnswerFederation, check_evaluation, 900)
