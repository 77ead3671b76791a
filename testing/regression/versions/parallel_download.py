"""Downloads the weights and the optimizer state of one old version in parallel, without any fault.

Usage: parallel_download.py PRODUCT [--control]. The control downloads them one after the other.
"""

import hashlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, build_toml
from harness.scenario import log_message, run_on_federation

BYTES_PER_SECOND = 12_500_000
PAIR_COUNT = 30


def run_test(federation, is_control):
    federation.java_options = "-XX:ActiveProcessorCount=4"
    federation.create_federation(build_toml(model="").replace('"30s"', '"5m"').replace('"10s"', '"1m"'))
    federation.start_all_nodes()
    federation.require_version(8, 900)
    federation.pause_training()
    federation.kill_processes("sites")
    node_id = federation.national_ids[0]

    def download_file(description, name):
        """Reads at BYTES_PER_SECOND, and returns an error message or None."""
        connection = http.client.HTTPConnection("127.0.0.1", federation.get_port(node_id), timeout=130)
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
            description = federation.get_description(node_id, 1 + index % 6)
            results = executor.map(lambda name: download_file(description, name), ("weights", "optimizer_state"))
            errors += filter(None, results)
    log_message(errors)
    return not errors, f"{len(errors)} of {2 * PAIR_COUNT} downloads failed {errors[:1]}"


run_on_federation(Federation, run_test, 1200)
