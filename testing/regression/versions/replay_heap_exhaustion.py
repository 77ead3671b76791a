"""Two readers download old versions' weights from a national replica: patient unit, default heap limit.

Usage: replay_heap_exhaustion.py PRODUCT [--control]. The control has one reader.
"""

import collections
import hashlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, build_toml
from harness.scenario import log_message, run_on_federation

DIMENSION = 16_000_000
VERSION_COUNT = 8
READ_DURATION_S = 120


def run_test(federation, is_control):
    federation.java_options = "-XX:ActiveProcessorCount=4"
    toml = build_toml(
        model=f"dimension = {DIMENSION}",
        national_replicas=1,
        privacy='unit = "patient"\nplanned_rounds = 100',
    )
    federation.create_federation(toml.replace('deadline = "30s"', 'deadline = "5m"').replace('"10s"', '"1m"'))
    federation.start_all_nodes()
    federation.require_version(VERSION_COUNT, 900)
    leader = federation.find_leader()
    descriptions = [federation.get_description(leader, number) for number in range(1, VERSION_COUNT)]
    log_message({name: artifact["size"] for name, artifact in descriptions[4]["artifacts"].items()})
    replies, start = collections.Counter(), time.monotonic()

    def read_weights(_):
        while time.monotonic() - start < READ_DURATION_S and federation.processes[leader].poll() is None:
            description = random.choice(descriptions)
            status, body = federation.send_request(leader, f"{description['version']}/weights", 130)
            is_intact = hashlib.sha256(body).hexdigest() == description["artifacts"]["weights"]["sha256"]
            replies["intact" if is_intact else f"{status} {body[:60]!r}"] += 1

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(read_weights, range(1 if is_control else 2)))
    log_message(dict(replies))
    errors = [line for line in federation.read_log(leader).splitlines() if "OutOfMemoryError" in line]
    exit_status = federation.processes[leader].poll()
    return exit_status is None, (
        f"exit status of {leader}: {exit_status} after {time.monotonic() - start:.0f} s and "
        f"{replies['intact']} downloads {errors[:1]}"
    )


run_on_federation(Federation, run_test, 1200)
