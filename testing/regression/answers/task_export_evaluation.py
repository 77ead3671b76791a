"""`evaluate --task icu` must score that task's held-out patients, who are in the `csv` of its rule.

Each site has all stays in records.csv, and the ICU's stays in the file of the rule `icu`. The score predicts the
outcome only in the ICU. In the control, the evaluation's rule names that file too. Needs NumPy and safetensors.
"""

import numpy
from answer_federation import write_csv
from own_federation import OwnFederation, format_row

from harness.scenario import run_on_federation

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "died"\ncategorical = ["score"]\n'
HEADER = ["mrn", "score", "died"]


def create_rows(generator, prefix, count, rates):
    scores = generator.integers(0, len(rates), count)
    return [[f"{prefix}{row}", f"s{score}", int(generator.random() < rates[score])] for row, score in enumerate(scores)]


def check_evaluation(federation, is_control):
    generator = numpy.random.default_rng(1)
    exports = []
    for site in range(8):
        icu_rows = create_rows(generator, f"I{site}-", 3000, [0.05, 0.15, 0.4, 0.6])
        write_csv(federation.work_directory / f"icu-{site}.csv", [HEADER, *icu_rows])
        exports.append([HEADER, *icu_rows, *create_rows(generator, f"W{site}-", 12000, [0.03] * 4)])
    privacy = '[privacy]\nunit = "patient"\nepsilon = 100\nshare = 0.2\nplanned_rounds = 8\n'
    federation.create_from_exports(
        exports, f"[model]\ndimension = 4096\n{privacy}{RECORDS}", 'period = "0s"\nstart_paused = true'
    )
    csv_key = f'csv = "{federation.work_directory}/icu-SITE_INDEX.csv"\n'
    federation.append_policy(f"[tasks.icu]\nshare = 0.3\n{csv_key}")
    federation.append_policy(f'[tasks."evaluation-*"]\nshare = 0.05\n{csv_key if is_control else ""}')
    federation.start_and_wait()
    task_file = federation.write_file("icu.toml", f'id = "icu"\n[privacy]\nshare = 0.3\nplanned_rounds = 8\n{RECORDS}')
    federation.run_checked("task", "add", federation.directory, task_file)
    federation.run_checked("task", "pause", federation.directory, "main")
    federation.run_checked("resume", federation.directory)
    federation.wait_for_task_end("icu", 200)
    print(federation.run_checked("model", "report", federation.directory, "--task", "icu"))
    rows, messages = federation.run_evaluation("latest", "--task", "icu")
    if rows is None:
        return "csv" in messages, f"the evaluation is refused: {messages}"
    approval = federation.run_command("model", "approve", federation.directory, 8, "--task", "icu")
    summary = ", ".join(f"{name} {format_row(rows[name])}" for name in ("records", "observed_rate", "mean_risk", "auc"))
    return (
        rows["observed_rate"]["upper"] > 0.25,
        (
            f"expected about 2400 records and observed_rate 0.3; got {summary}; "
            f"approve exited with {approval.returncode}: {approval.stderr.strip()}"
        ),
    )


run_on_federation(OwnFederation, check_evaluation)
