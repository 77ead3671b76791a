"""The shared command line, start-up and clean-up of the scripts that reproduce one find."""

import json

from cluster import Cluster, wait_until
from harness.scenario import CLEANUP, run_scenario, send_request


def get_latest_version(node):
    status, body, _ = send_request(node.http_port, "/v1/models/latest")
    return json.loads(body) if status == 200 else {"version": -1, "round": -1, "site_count": 0}


def require_condition(description, condition, timeout=180, interval=0.2):
    if wait_until(condition, timeout, interval) is None:
        raise TimeoutError(f"no {description} within {timeout} s")


def run_reproduction(test, timeout_s=600, **settings):
    """Calls test(cluster, is_control), which returns (whether the promise holds, result), and exits."""

    def run_on_cluster(arguments, work_directory):
        cluster = Cluster(arguments.product, work_directory, **{"site_process_sizes": (10,), **settings})
        CLEANUP.callback(cluster.close)
        cluster.start()
        return test(cluster, arguments.control)

    run_scenario(run_on_cluster, timeout_s)
