"""A patient-unit federation whose own trainer counts patients by code. Needs NumPy and safetensors."""

import json
import math
import sys

import numpy
from rotation import restore_total
from safetensors.numpy import save_file

from federation import Federation

DIMENSION = 400
TRAINER = """import time
from pathlib import Path

import nareva
import numpy


def compute_updates(task):
    # The gate file models a slow start, such as importing a framework.
    gate = Path(task.site + ".gate")
    if task.round and gate.exists():
        Path(task.site + ".started").touch()
        while gate.exists():
            time.sleep(0.05)
    for rows in nareva.read_patients(task.records, "mrn"):
        update = numpy.zeros_like(task.weights["w"])
        for row in rows:
            update[int(row["code"])] += 1000
        yield {"w": update}


nareva.run_patient_trainer(compute_updates)
"""


def create_federation(product, work_directory, files, training_duration="16s"):
    """Site `index` gets the text `files[index]`, at `index`.csv."""
    (work_directory / "trainer").mkdir()
    (work_directory / "trainer/train.py").write_text(TRAINER)
    save_file({"w": numpy.zeros(DIMENSION, "f4")}, work_directory / "initial.safetensors")
    for index, content in enumerate(files):
        (work_directory / f"{index}.csv").write_text(content, encoding="utf-8")
    sites = ", ".join(f'{{ csv = "{index}.csv" }}' for index in range(len(files)))
    federation = Federation(
        product,
        work_directory,
        f"""name = "test"
[model]
initial = "initial.safetensors"
server_rate = 0.01
clip_norm = 1
[privacy]
unit = "patient"
epsilon = 50
planned_rounds = 1
[schedule]
period = "2s"
deadline = "90s"
site_timeout = "30s"
[trainer]
command = [{json.dumps(sys.executable)}, "-B", "train.py"]
directory = "trainer"
sandbox = "none"
environment = {{ PYTHONPATH = {json.dumps(str(product / "clients/python/src"))}, OPENBLAS_NUM_THREADS = "1" }}
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = [{sites}]
""",
    )
    for site_id in federation.list_nodes("*-site-*"):
        (federation.get_node_directory(site_id) / "records.toml").write_text('patient_id = "mrn"\n')
        federation.update_policy(site_id, trust_trainer_clipping=True)
        if training_duration:
            federation.update_policy(site_id, training_duration=training_duration)
    return federation


def start_federation(federation):
    federation.start_servers()
    federation.start_process(*federation.list_nodes("*-site-*"))


def measure_totals(federation):
    """Returns the totals of version 1 and their noise deviation, both over the sensitivity B."""
    version = federation.get_version(1)
    aggregate = restore_total(federation.get_aggregate(1))
    root_length = math.ceil(math.sqrt(len(aggregate)))
    grid = 128 * root_length
    sensitivity = grid + math.ceil(grid / 1024) + root_length
    return (
        [value * version["privacy"]["quantization_step"] / sensitivity for value in aggregate],
        version["privacy"]["sigma"] * math.sqrt(version["site_count"]) / sensitivity,
    )
