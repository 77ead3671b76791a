"""`task add --from` must keep the source's scores, or refuse a task whose `code_systems` differ.

--variant omitted: the federation declares icd10, and the task's file leaves that line out.
--variant added: only the task's file declares it. The control gives both the same line.
"""

import math
import random

from answer_federation import AnswerFederation, write_csv

from harness.scenario import log_message, run_scenario

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "readmitted"\nnumeric = ["age"]\ncode_lists = ["diagnoses"]\n'
CODE_SYSTEMS = 'code_systems = { diagnoses = "icd10" }\n'
CODES = [f"{letter}{number}.{number % 10}" for letter in "EIJN" for number in range(10, 60)]


def create_rows(seed, row_count):
    generator = random.Random(seed)
    rows = [["mrn", "age", "diagnoses", "readmitted"]]
    for row in range(row_count):
        age = generator.randint(20, 95)
        indices = generator.sample(range(len(CODES)), 4)
        log_odds = -2.2 + 0.015 * (age - 60) + sum(0.7 * (index % 3 - 1) for index in indices)
        label = int(generator.random() < 1 / (1 + math.exp(-log_odds)))
        rows.append([f"P{seed}x{row}", age, " ".join(CODES[index] for index in indices), label])
    return rows


def check_scores(arguments, work_directory):
    federation = AnswerFederation(arguments.product, work_directory)
    source_line = CODE_SYSTEMS if arguments.variant == "omitted" else ""
    task_line = source_line if arguments.control else "" if source_line else CODE_SYSTEMS
    tables = '[model]\ndimension = 65536\n[privacy]\nunit = "patient"\nshare = 0.3\nplanned_rounds = 6\n'
    federation.create_from_exports([create_rows(seed, 3000) for seed in range(8)], tables + RECORDS + source_line)
    test_path = work_directory / "test.csv"
    write_csv(test_path, create_rows(99, 10000))
    federation.join_task("monthly", 0.025)
    federation.start_and_wait()
    federation.require_version(6, 400)

    task = 'id = "monthly"\n[privacy]\nshare = 0.025\nplanned_rounds = 4\n' + RECORDS + task_line
    result = federation.run_command(
        "task", "add", federation.directory, federation.write_file("monthly.toml", task), "--from", "main"
    )
    log_message(f"task add exited with {result.returncode}:\n{result.stderr}{result.stdout}")
    if result.returncode:
        return result.returncode == 2 and "code_systems" in result.stderr, "task add refuses the task"
    federation.wait_for_task_end("monthly")
    paths = {
        "source": federation.download_model("main"),
        "version 0": federation.download_model("monthly", "--version", 0),
        "final version": federation.download_model("monthly"),
    }
    federation.kill_processes(*federation.processes)
    for name, path in paths.items():
        log_message(name, federation.run_checked("model", "evaluate", path, test_path))
    risks = [federation.predict_risks(paths[name], test_path) for name in ("source", "version 0")]
    differences = [abs(first - second) for first, second in zip(*risks, strict=True)]
    changed_count = sum(difference > 1e-4 for difference in differences)
    return changed_count == 0, (
        f"version 0 changes {changed_count} of {len(differences)} risks of the source, by up to {max(differences):.3f}"
    )


run_scenario(
    check_scores, 900, lambda parser: parser.add_argument("--variant", choices=["omitted", "added"], default="omitted")
)
