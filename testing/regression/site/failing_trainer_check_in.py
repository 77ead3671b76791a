#!/usr/bin/env python3
"""Usage: failing_trainer_check_in.py PRODUCT [--control]

Patient unit with an own trainer; regions of 8 and 8 sites. The trainer of south-site-7 starts to fail in every round,
so its region can no longer deliver 8 releases. From 35 s after that, the other 7 sites of the region must pay nothing.
In the control, the records file of south-site-7 is deleted instead.
"""

import time

from federation import Federation
from harness.scenario import require_condition, run_scenario, wait_until

OBSERVED_ID = "south-site-0"
OBSERVED_VERSION_COUNT = 5
DIMENSION = 400


def write_tensor_file(file, metadata):
    header = (
        '{%s"w":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}' % (metadata, DIMENSION, 4 * DIMENSION)
    ).encode()
    file.write_bytes(len(header).to_bytes(8, "little") + header + bytes(4 * DIMENSION))


def run_test(arguments, work_directory):
    trainer_directory = work_directory / "trainer"
    trainer_directory.mkdir()
    write_tensor_file(work_directory / "initial.safetensors", "")
    write_tensor_file(trainer_directory / "sum.safetensors", '"__metadata__":{"patient_sum":"true"},')
    (trainer_directory / "train.sh").write_text('[ ! -e "$NAREVA_SITE.fail" ] && cp sum.safetensors "$NAREVA_OUTPUT"\n')
    regions = ""
    for region in ("north", "south"):
        for index in range(8):
            (work_directory / f"{region}-{index}.csv").write_text("mrn,readmitted\n1,0\n")
        sites = ", ".join(f'{{ csv = "{region}-{index}.csv" }}' for index in range(8))
        regions += f'[[regions]]\nid = "{region}"\nreplicas = 1\nsites = [{sites}]\n'
    federation = Federation(
        arguments.product,
        work_directory,
        """name = "test"
[model]
initial = "initial.safetensors"
server_rate = 0.01
[privacy]
unit = "patient"
planned_rounds = 100
floor_fraction = 0.5
[schedule]
period = "6s"
deadline = "60s"
[trainer]
command = ["sh", "train.sh"]
directory = "trainer"
sandbox = "none"
[national]
replicas = 1
"""
        + regions,
    )
    site_ids = federation.list_nodes("*-site-*")
    for site_id in site_ids:
        federation.update_policy(site_id, training_duration="4s", trust_trainer_clipping=True)
    federation.start_servers()
    federation.start_process(*site_ids)
    federation.require_version(1, 240)
    require_condition(
        wait_until(lambda: federation.get_version("latest")["site_count"] == 16, 60),
        "no version has 16 sites",
    )
    if arguments.control:
        (work_directory / "south-7.csv").unlink()
    else:
        (trainer_directory / "south-site-7.fail").touch()
    time.sleep(35)
    first_number = federation.get_latest_number() + 1
    federation.require_version(first_number + OBSERVED_VERSION_COUNT)
    versions = [federation.get_version(first_number + offset) for offset in range(OBSERVED_VERSION_COUNT + 1)]
    listed_count = sum(
        contribution["site"] == OBSERVED_ID for version in versions[1:] for contribution in version["contributions"]
    )
    paid_count = sum(
        versions[0]["round"] < release["round"] <= versions[-1]["round"]
        for release in federation.read_ledger(OBSERVED_ID)["releases"]
    )
    return (
        paid_count - listed_count <= 1,
        (
            f"over {OBSERVED_VERSION_COUNT} versions from 35 s after the fault, {OBSERVED_ID} paid for "
            f"{paid_count} releases and is listed in {listed_count} versions"
        ),
    )


run_scenario(run_test)
