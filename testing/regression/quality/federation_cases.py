"""Reproduces known issues with `nareva init` and `nareva up` on 8 small sites.

Usage: federation_cases.py NAREVA OUTPUT_DIRECTORY CASE...
Uses loopback ports from 7400. Prints the expected and actual result, and exits with 1 if they differ.
"""

import contextlib
import json
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

NAREVA = sys.argv[1]
SITE_COUNT = 8
ROW_COUNT = 2000
HEADER = "mrn,ward,days,label\n"


def run_nareva(*arguments):
    result = subprocess.run([NAREVA, *map(str, arguments)], capture_output=True, text=True)
    result.stderr = "\n".join(line for line in result.stderr.splitlines() if "incubator" not in line)
    return result


def generate_rows(seed):
    generator = random.Random(seed)
    wards = generator.choices(["icu", "medical"], k=ROW_COUNT)
    return [
        f"{index + 1},{ward},{generator.randint(1, 9)},{int(generator.random() < (0.4 if ward == 'icu' else 0.05))}\n"
        for index, ward in enumerate(wards)
    ]


def create_federation(directory, create_file, round_count, unit="patient", extra_settings=""):
    for index in range(SITE_COUNT):
        (directory / f"site-{index}.csv").write_text(create_file(index))
    (directory / "held-out.csv").write_text(HEADER + "".join(generate_rows(99)))
    sites = ", ".join(f'{{ csv = "site-{index}.csv" }}' for index in range(SITE_COUNT))
    (directory / "federation.toml").write_text(
        f'name = "case"\n[model]\ndimension = 4000\n[privacy]\nunit = "{unit}"\nplanned_rounds = {round_count}\n'
        f'[records]\npatient_id = "mrn"\nlabel = "label"\ncategorical = ["ward"]\nnumeric = ["days"]\n'
        f'[[regions]]\nid = "north"\nsites = [{sites}]\n[schedule]\nperiod = "0s"\n{extra_settings}'
    )
    result = run_nareva("init", directory / "federation.toml", directory / "federation")
    assert result.returncode == 0, result.stderr
    return directory / "federation"


def create_valid_file(index):
    return HEADER + "".join(generate_rows(index))


@contextlib.contextmanager
def run_federation(federation):
    with open(federation.parent / "up.log", "a") as log:
        process = subprocess.Popen([NAREVA, "up", federation], stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.send_signal(signal.SIGTERM)
        process.wait()


def get_status(federation):
    return json.loads(run_nareva("status", federation, "--json").stdout or "{}")


def wait_until(condition, timeout_seconds=600):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"condition is false after {timeout_seconds} s"
        time.sleep(4)


def wait_for_version(federation, version):
    wait_until(lambda: (get_status(federation).get("latest_version") or 0) >= version)


def count_releases(federation, site_index=0):
    path = federation / f"nodes/north-site-{site_index}/data/ledger.db"
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
        return connection.execute("SELECT count(*) FROM releases WHERE origin = 'drawn'").fetchone()[0]


def evaluate_model(federation):
    return json.loads(run_nareva("model", "evaluate", federation, federation.parent / "held-out.csv", "--json").stdout)


def check_trailing_separator(directory):
    federation = create_federation(
        directory, lambda index: HEADER + "".join(generate_rows(index)).replace("\n", ",\n"), 5
    )
    for site in federation.glob("nodes/north-site-*"):
        assert "trailing_separators" in run_nareva("records", "import", site).stderr
        (site / "records.toml").write_text("trailing_separators = true\n")
        assert run_nareva("records", "import", site).returncode == 0
    with run_federation(federation):
        wait_for_version(federation, 5)
        evaluation, problems = evaluate_model(federation), get_status(federation)["problems"]
    print("expected: no release, or AUC near 0.75")
    print(f"actual: {count_releases(federation)} of 5 releases paid, problems={problems}, {str(evaluation)[:400]}")
    return evaluation["auc"] > 0.7 and evaluation["log_loss"] < 0.53


def check_killed_export(directory):
    """Each export is sorted by ward, and is killed after 600 rows while it overwrites the file."""
    federation = create_federation(directory, create_valid_file, 8, extra_settings="start_paused = true\n")
    exporter = "import os, sys; os.write(1, sys.stdin.buffer.read()); os.kill(os.getpid(), 9)"
    with run_federation(federation):
        wait_until(lambda: get_status(federation).get("latest_version") == 0)
        time.sleep(20)
        for index in range(SITE_COUNT):
            rows = sorted(generate_rows(index), key=lambda row: row.split(",")[1])[:600]
            with open(directory / f"site-{index}.csv", "w") as output:
                subprocess.run(
                    [sys.executable, "-c", exporter],
                    input=(HEADER + "".join(rows)).encode(),
                    stdout=output,
                )
        time.sleep(20)
        run_nareva("resume", federation)
        time.sleep(20)
        partial_release_count = sum(count_releases(federation, index) for index in range(SITE_COUNT))
        for index in range(SITE_COUNT):
            (directory / f"site-{index}.csv").write_text(create_valid_file(index))
            assert run_nareva("records", "import", federation / f"nodes/north-site-{index}").returncode == 0
        wait_for_version(federation, 8)
        evaluation, problems = evaluate_model(federation), get_status(federation)["problems"]
    print("expected: no release from a partial export")
    print(f"actual: {partial_release_count} releases paid, problems={problems}, {str(evaluation)[:400]}")
    return partial_release_count == 0 and evaluation["auc"] > 0.7


def check_stray_quotes(directory):
    """The two files differ by two rows of patient 9999."""
    header = "mrn,note,ward,days,label\n"
    rows = "".join(row.replace(",", ",ok,", 1) for row in generate_rows(0))
    files = [
        header + rows,
        header + '9999,"fell at home,icu,3,1\n' + rows + '9999,wound 2",icu,3,1\n',
    ]
    federation = create_federation(directory, lambda index: files[index % 2], 5)
    print("expected: record counts of 2000 and 2002")
    outputs = []
    for index in range(2):
        output = run_nareva("doctor", federation / f"nodes/north-site-{index}").stdout
        outputs.append([line[:160] for line in output.splitlines() if " records:" in line])
        print("actual:", outputs[-1])
    return "2002 valid rows" in outputs[1][0]


def check_predictions(directory):
    federation = create_federation(directory, create_valid_file, 10)
    with run_federation(federation):
        wait_for_version(federation, 10)
        print("control:", str(evaluate_model(federation))[:400])
        run_nareva("model", "get", federation, "-o", directory / "model.safetensors")
    files = {
        "expected": "mrn,name,ward,days\n1,Doe,icu,3\n",
        "second_header": "mrn,name,ward,days\n2,Roe,medical,3\npatient,unit,surname,stay\n1,icu,Doe,3\n",
        "padded_shift": "mrn,days,name,ward,note,\n2,3,Roe,medical,,\n1,3,Doe, J,icu,\n",
    }
    scores = []
    for name, text in files.items():
        (directory / f"{name}.csv").write_text(text)
        result = run_nareva(
            "model",
            "predict",
            directory / "model.safetensors",
            directory / f"{name}.csv",
            "--id",
            "mrn",
        )
        print(f"{name}: exit={result.returncode} stdout={result.stdout!r} stderr={result.stderr!r}")
        scores.append(result.stdout.strip().split(",")[-2] if result.stdout else "")
    return all(score in (scores[0], "") for score in scores)


def check_approved_version_lost(directory):
    federation = create_federation(directory, create_valid_file, 155)
    with run_federation(federation):
        wait_for_version(federation, 3)
        print(run_nareva("model", "approve", federation, 3).stdout)
        wait_for_version(federation, 155)
        assert run_nareva("model", "get", federation, "--approved", "-o", directory / "before").returncode == 0
    for path in federation.glob("nodes/national-*/data"):
        shutil.rmtree(path)
    with run_federation(federation):
        wait_for_version(federation, 155)
        result = run_nareva("model", "get", federation, "--approved", "-o", directory / "after")
        status, evaluation = get_status(federation), evaluate_model(federation)
    print("expected: the approved version's weights, and no lost version")
    print(
        f"actual: exit={result.returncode} {result.stderr!r} lost_version_count={status['lost_version_count']} "
        f"latest_version={status['latest_version']} problems={status['problems']} {str(evaluation)[:300]}"
    )
    return result.returncode == 0


def main():
    has_failed = False
    for case in sys.argv[3:]:
        directory = Path(sys.argv[2]) / case
        directory.mkdir(parents=True)
        has_passed = globals()[f"check_{case}"](directory)
        print("pass" if has_passed else "FAIL", case, flush=True)
        has_failed |= not has_passed
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
