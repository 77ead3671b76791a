"""Downloads the weights and the optimizer state of one old version in parallel, without any fault.

Usage: parallel_download.py PRODUCT [--control]. The control downloads them one after the other.
"""

import hashlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import build_toml, print_log, run_scenario

BYTES_PER_SECOND = 12_500_000
PAIR_COUNT = 30


def run_test(cluster, is_control):
    cluster.java_options = "-XX:ActiveProcessorCount=4"
    cluster.create_federation(build_toml(model="").replace('"30s"', '"5m"').replace('"10s"', '"1m"'))
    cluster.start_all_nodes()
    cluster.require_version(8, 900)
    cluster.pause_training()
    cluster.kill_nodes("sites")
    node_id = cluster.nationals[0]

    def download_file(description, name):
        """Reads at BYTES_PER_SECOND, and returns an error message or None."""
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port(node_id), timeout=130)
        connection.request("GET", f"/v1/models/{description['version']}/{name}")
        response, digest, size = connection.getresponse(), hashlib.sha256(), 0
        try:
            while chunk := response.read(1 << 18):
                digest.update(chunk)
                size += len(chunk)
                time.sleep(len(chunk) / BYTES_PER_SECOND)
        except (OSError, http.client.HTTPException):
            pass
        connection.close()
        artifact = description["artifacts"][name]
        if digest.hexdigest() != artifact["sha256"]:
            return f"{description['version']}/{name}: status {response.status}, {size} of {artifact['size']} bytes"

    errors = []
    with ThreadPoolExecutor(1 if is_control else 2) as executor:
        for index in range(PAIR_COUNT):
            description = cluster.get_description(node_id, 1 + index % 6)
            results = executor.map(lambda name: download_file(description, name), ("weights", "optimizer_state"))
            errors += filter(None, results)
    print_log(errors)
    return not errors, f"{len(errors)} of {2 * PAIR_COUNT} downloads failed {errors[:1]}"


run_scenario(run_test, 1200)
