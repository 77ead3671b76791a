"""`map_patients` must finish for a trainer that has used scikit-learn before its first patient.

The trainer fits boosted trees on public data, and uses their score as a feature of each patient. The
control sets OMP_NUM_THREADS=1. Needs scikit-learn and at least 2 cores.
"""

import os
import signal
import subprocess
import sys

from harness.scenario import require_condition, run_scenario

TIMEOUT_S = 60
TRAINER = """import nareva, numpy
from sklearn.ensemble import HistGradientBoostingClassifier

rows = numpy.random.default_rng(0).normal(size=(2000, 5))
trees = HistGradientBoostingClassifier(max_iter=5).fit(rows, rows[:, 0] > 0)
print("fitted", flush=True)
print(len(list(nareva.map_patients(trees.decision_function, [rows[:1], rows[1:3], rows[3:4]]))))
"""


def check_completion(arguments, _):
    environment = {name: value for name, value in os.environ.items() if name != "OMP_NUM_THREADS"}
    environment["PYTHONPATH"] = str(arguments.product / "clients/python/src")
    if arguments.control:
        environment["OMP_NUM_THREADS"] = "1"
    process = subprocess.Popen(
        [sys.executable, "-B", "-c", TRAINER],
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    require_condition(process.stdout.readline() == "fitted\n", "the trainer fits its trees")
    try:
        result_count = process.communicate(timeout=TIMEOUT_S)[0].strip()
    except subprocess.TimeoutExpired:
        states = subprocess.run(
            ["ps", "-o", "stat=,time=,wchan=", "-s", str(process.pid)], capture_output=True, text=True
        )
        print(states.stdout)
        os.killpg(process.pid, signal.SIGKILL)
        return False, f"3 patients gave no result within {TIMEOUT_S} s"
    return result_count == "3", f"result_count is {result_count}, expected 3"


run_scenario(check_completion)
