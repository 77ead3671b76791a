"""D12, O5: the approved model is not served after a national restore, although a region has its weights.

The national group and the two regions that keep the approved version's input files lose their disks. The third region
keeps the approved weights. The control loses only one of those two regions.
"""

import hashlib

from operator_federation import Federation, build_toml, describe_result, get_file_name, list_keeping_regions

from harness.scenario import log_message, require_within, run_on_federation, wait_until

REGION_IDS = ["a", "b", "c"]
APPROVED_VERSION = 3


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [(each, 1, 8) for each in REGION_IDS]))
    federation.start_all_nodes()
    federation.require_version(APPROVED_VERSION + 3)
    federation.run_checked("model", "approve", federation.operator, APPROVED_VERSION, "--accept-miscalibration")
    weights = federation.fetch_version("approved")["artifacts"]["weights"]
    keeping_ids = list_keeping_regions(REGION_IDS, APPROVED_VERSION)
    survivor_id = next(f"{each}-replica-0" for each in REGION_IDS if each not in keeping_ids)
    surviving_file = federation.get_data_directory(survivor_id) / "payloads" / get_file_name(weights)
    require_within(surviving_file.exists, 60, f"{survivor_id} stores the approved weights")
    federation.pause_training()

    lost_ids = [f"{each}-replica-0" for each in (keeping_ids[:1] if is_control else keeping_ids)]
    federation.replace_disks(*federation.national_ids, *lost_ids)

    is_served = wait_until(lambda: federation.fetch_path("approved/weights")[0] == 200, 30, 2)
    statuses = {each: federation.fetch_path("approved/weights", each)[0] for each in ["national-0", survivor_id]}
    download = federation.run_command("model", "get", federation.operator, "--approved", "-o", "approved.safetensors")
    is_intact = hashlib.sha256(surviving_file.read_bytes()).hexdigest() == weights["sha256"]
    log_message("status:", federation.list_problems())
    log_message("model get --approved:", describe_result(download))
    return (
        bool(is_served) and download.returncode == 0,
        f"GET /v1/models/approved/weights: {statuses}; the file on {survivor_id} is intact: {is_intact}",
    )


run_on_federation(Federation, run_test)
