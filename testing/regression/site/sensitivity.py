"""Measures, from the published aggregate of version 1, how far one patient moves a statistics round."""

import math
import time

from rotation import restore_total

from federation import Federation, compute_feature_index

DIMENSION = 60000
SITE_COUNT = 8


def run_statistics_round(
    product, work_directory, first_file, other_file, epsilon=3, planned_rounds=20, is_renamed=False
):
    """Site 0 gets the bytes `first_file`, and every other site `other_file`.

    With `is_renamed`, site 0 imports `other_file` by command, and then `first_file` unattended.
    """
    for index in range(SITE_COUNT):
        (work_directory / f"{index}.csv").write_bytes(other_file if index or is_renamed else first_file)
    sites = ", ".join(f'{{ csv = "{index}.csv" }}' for index in range(SITE_COUNT))
    federation = Federation(
        product,
        work_directory,
        f"""name = "test"
[model]
dimension = {DIMENSION}
[privacy]
unit = "patient"
epsilon = {epsilon}
planned_rounds = {planned_rounds}
[schedule]
period = "2s"
deadline = "60s"
max_rounds = 1
[records]
patient_id = "mrn"
label = "readmitted"
categorical = ["diagnosis"]
[national]
replicas = 1
[[regions]]
id = "north"
replicas = 1
sites = [{sites}]
""",
    )
    if is_renamed:
        federation.run_checked("records", "import", federation.get_node_directory("north-site-0"))
        (work_directory / "0.new").write_bytes(first_file)
        time.sleep(0.1)  # The rename must be later than the last write.
        (work_directory / "0.new").replace(work_directory / "0.csv")
    federation.start_servers()
    federation.start_process(*federation.list_nodes("*-site-*"))
    federation.require_version(1)
    return federation


def measure_category(federation, category):
    """Returns the total at the coordinate of `category` and its noise deviation, both over the sensitivity B."""
    privacy = federation.get_version(1)["privacy"]
    aggregate = restore_total(federation.get_aggregate(1))
    root_length = math.ceil(math.sqrt(len(aggregate)))
    grid = 128 * root_length
    sensitivity = grid + math.ceil(grid / 1024) + root_length
    total = aggregate[compute_feature_index("diagnosis", category, DIMENSION)] * privacy["quantization_step"]
    return total / sensitivity, privacy["sigma"] * math.sqrt(SITE_COUNT) / sensitivity
