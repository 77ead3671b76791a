"""Runs a region behind a congested link. Holds if round 2 includes every site within 1.15 times the limit plus 6 s.

After version 1, the kernel limits each regional replica's API port in each direction, with a drop-tail queue of 200 ms.
The limit is the time that the link needs for the models or for the payloads, with their TCP headers.
"""

import contextlib
import json
import os
import re
import subprocess
import time
import tomllib

from harness.scenario import CLEANUP, log_message, require_condition, require_within, run_scenario

MAX_RATIO = 1.15
MAX_LATENCY_S = 6
FRAME_OVERHEAD = 1514 / 1448
QUEUE_BYTES_PER_MBIT_S = 25_000
LOG_PATTERNS = {
    "retry_warnings": "is still retrying",
    "interrupted_uploads": "ended without a receipt",
    "reset_connections": "closing the stalled connection",
    "standby_moves": "is served by group",
    "elections": "- leader in term",
}


def add_arguments(parser):
    parser.add_argument("--mbit-s", type=int, default=16)
    parser.add_argument("--site-count", type=int, default=200)
    parser.add_argument("--dimension", type=int, default=500_000)
    parser.add_argument("--deadline-s", type=int, default=180)
    parser.add_argument("--period-s", type=int, default=15)
    parser.add_argument("--shared", action="store_true", help="put all replicas behind one link")
    parser.add_argument("--congestion-control", help="such as cubic; the default is the machine's")


def run_command(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def limit_links(run_directory, arguments):
    """Odd classes carry what a replica sends, and even ones what it receives."""
    addresses = sorted(
        {
            tomllib.loads(path.read_text())["api_listen"]
            for path in run_directory.rglob("node.toml")
            if "region0-replica" in str(path)
        }
    )
    require_condition(addresses, "no regional replica has a node.toml")
    run_command("tc qdisc add dev lo root handle 1: htb")
    for class_id in range(1, 3 if arguments.shared else 2 * len(addresses) + 1):
        run_command(f"tc class add dev lo parent 1: classid 1:{class_id} htb rate {arguments.mbit_s}mbit quantum 1514")
        run_command(f"tc qdisc add dev lo parent 1:{class_id} bfifo limit {arguments.mbit_s * QUEUE_BYTES_PER_MBIT_S}")
    for index, address in enumerate(addresses):
        host, port = address.split(":")
        first_id = 1 if arguments.shared else 2 * index + 1
        for class_id, match in enumerate((f"src {host} match ip sport", f"dst {host} match ip dport"), first_id):
            run_command(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip {match} {port} 0xffff flowid 1:{class_id}"
            )


def count_traffic():
    counts = {"sent_mb": 0.0, "received_mb": 0.0, "dropped_packets": 0}
    pattern = r"class htb 1:(\d+).*?Sent (\d+) bytes \d+ pkt \(dropped (\d+)"
    for class_id, size, dropped_count in re.findall(pattern, run_command("tc -s class show dev lo"), re.DOTALL):
        counts["sent_mb" if int(class_id) % 2 else "received_mb"] += int(size) / 1e6
        counts["dropped_packets"] += int(dropped_count)
    return {name: round(count, 1) for name, count in counts.items()}


def count_log_lines(run_directory):
    text = "".join(path.read_text(errors="replace") for path in (run_directory / "logs").iterdir())
    return {name: text.count(pattern) for name, pattern in LOG_PATTERNS.items()}


def measure_file_size(run_directory, name):
    with contextlib.suppress(FileNotFoundError):  # A site deletes its files after the round.
        return max((path.stat().st_size for path in run_directory.glob(f"data/region0-site-?/{name}/*")), default=0)
    return 0


def run_rounds(arguments, work_directory):
    del os.environ["NAREVA_JAVA_OPTS"]  # The nodes run as the launcher starts them.
    run_command("ip link set lo mtu 1500 gso_max_segs 1")
    if arguments.congestion_control:
        run_command(f"ip route replace local 127.0.0.0/8 dev lo table local congctl {arguments.congestion_control}")
    workload = {
        "seed": 17,
        "regions": [arguments.site_count],
        "dimension": arguments.dimension,
        "rounds": 2,
        "period_s": arguments.period_s,
        "deadline_s": arguments.deadline_s,
        "floor_fraction": 0.3,
        "epsilon": 3,
        "budget_rounds": 2160,
        "expect": {"min_saved_versions": 2},
    }
    workload_path, report_path, log_path, run_directory = (
        work_directory / name for name in ("workload.json", "report.json", "bench.log", "run")
    )
    workload_path.write_text(json.dumps(workload))
    command = ["bench", workload_path, "--work-dir", run_directory, "--report", report_path]
    with log_path.open("w") as log:
        bench = subprocess.Popen([arguments.product / "bin/nareva", *command], stdout=log, stderr=log)
    CLEANUP.callback(bench.wait)
    CLEANUP.callback(bench.terminate)
    require_within(lambda: "round 1: saved" in log_path.read_text(), 300, "version 1", interval_s=0.05)
    initial_counts = count_log_lines(run_directory)
    if not arguments.control:
        limit_links(run_directory, arguments)
    sizes = {"models": 0, "outbox": 0}
    while bench.poll() is None:
        sizes = {name: max(size, measure_file_size(run_directory, name)) for name, size in sizes.items()}
        time.sleep(0.1)

    report = json.loads(report_path.read_text())
    result = report["rounds"][1]
    log_message(result["timeline"])
    log_message(count_traffic())
    log_message({name: count - initial_counts[name] for name, count in count_log_lines(run_directory).items()})
    log_message({name: report[name] for name in ("upload_bytes_per_value", "download_bytes_per_value", "violations")})
    download_s, upload_s = (
        sizes[name] * arguments.site_count * FRAME_OVERHEAD * 8 / (arguments.mbit_s * 1e6) for name in sizes
    )
    is_timely = result["round_s"] <= MAX_RATIO * max(download_s, upload_s) + MAX_LATENCY_S
    summary = (
        f"round 2 was {result['outcome']} after {result['round_s']:.1f} s with {result['included']} of "
        f"{arguments.site_count} sites and {result['wasted_releases']} wasted releases; "
        f"the downloads need {download_s:.1f} s and the uploads {upload_s:.1f} s"
    )
    return report["passed"] and result["included"] == arguments.site_count and is_timely, summary


if __name__ == "__main__":
    run_scenario(run_rounds, 900, add_arguments)
