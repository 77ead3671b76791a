#!/usr/bin/env python3
"""Usage: release_timing.py PRODUCT [--control | --hospital | --patient]

north-site-0 and north-site-1 have their own processes and training_duration = "4s". The median difference of their
delivery times must be under 100 ms for each behavior of the former's own trainer. With --hospital or --patient, both
use the built-in trainer under that unit, on 300,000 and 100 rows. In the control, the trainer always succeeds.
"""

import datetime
import re
import statistics
import struct
import sys

from federation import Federation
from harness.scenario import require_condition, run_scenario

DIMENSION = 200000
BEHAVIORS = ["success", "crash", "hang", "nan", "slow"]
TRAINER = """if [ "$NAREVA_SITE" = north-site-0 ] && [ -e faults ]; then
  case $((NAREVA_ROUND % 5)) in
  1) exit 1 ;;
  2) sleep 60 ;;
  3) exec cp nan.safetensors "$NAREVA_OUTPUT" ;;
  4) sleep 2 ;;
  esac
fi
cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"
"""


def write_tensor_file(file, value):
    header = ('{"w":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}' % (DIMENSION, 4 * DIMENSION)).encode()
    file.write_bytes(len(header).to_bytes(8, "little") + header + struct.pack("<f", value) * DIMENSION)


def read_delivery_times(federation, site_id):
    return {
        int(round_number): datetime.datetime.fromisoformat(timestamp).timestamp()
        for timestamp, round_number in re.findall(
            rf"(\S+)Z INFO {site_id} - round (\d+): release delivered", federation.read_log(site_id)
        )
    }


def run_test(arguments, work_directory):
    unit = "patient" if "--patient" in sys.argv else "hospital"
    is_built_in = f"--{unit}" in sys.argv
    for index in range(8):
        row_count = 300000 if is_built_in and index == 0 else 100
        (work_directory / f"{index}.csv").write_text(
            "mrn,code,readmitted\n"
            + "".join(f"{row + 1},c{row % 5003},{int(row % 7 == 0)}\n" for row in range(row_count))
        )
    if is_built_in:
        tables = (
            f"[model]\ndimension = {DIMENSION}\n"
            '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncategorical = ["code"]'
        )
    else:
        (work_directory / "trainer").mkdir()
        (work_directory / "trainer/train.sh").write_text(TRAINER)
        write_tensor_file(work_directory / "initial.safetensors", 0)
        write_tensor_file(work_directory / "trainer/nan.safetensors", float("nan"))
        if not arguments.control:
            (work_directory / "trainer/faults").touch()
        tables = (
            '[model]\ninitial = "initial.safetensors"\n'
            '[trainer]\ncommand = ["sh", "train.sh"]\ndirectory = "trainer"\nsandbox = "none"'
        )
    sites = ", ".join(f'{{ csv = "{index}.csv" }}' for index in range(8))
    federation = Federation(
        arguments.product,
        work_directory,
        f"""name = "test"
{tables}
[privacy]
unit = "{unit}"
planned_rounds = 200
[schedule]
period = "0s"
deadline = "60s"
site_timeout = "30s"
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = [{sites}]
""",
    )
    site_ids = federation.list_nodes("*-site-*")
    for site_id in site_ids:
        federation.update_policy(site_id, training_duration="4s")
    federation.start_servers()
    for process_site_ids in (site_ids[:1], site_ids[1:2], site_ids[2:]):
        federation.start_process(*process_site_ids)
    federation.require_version(15 if is_built_in else 32, 500)
    observed, reference = (read_delivery_times(federation, site_id) for site_id in site_ids[:2])
    differences = {}
    for round_number in sorted(observed.keys() & reference.keys())[2:]:
        name = "300000 rows" if is_built_in else "success" if arguments.control else BEHAVIORS[round_number % 5]
        differences.setdefault(name, []).append(round(1000 * (observed[round_number] - reference[round_number])))
    require_condition(differences, "no round has both deliveries")
    print(
        differences,
        [release["training"] for release in federation.read_ledger(site_ids[0])["releases"]],
        sep="\n",
    )
    medians = {name: statistics.median(values) for name, values in differences.items()}
    return all(
        abs(median) < 100 for median in medians.values()
    ), f"median delay against the reference site, in ms: {medians}"


run_scenario(run_test)
