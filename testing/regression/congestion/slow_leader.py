"""A region's leader with a fraction of its CPU is replaced once, and equal replicas move nothing.

Needs 4 cores: one for each regional replica, and one for all other processes.
"""

import json
import os
import re
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.scenario import CLEANUP, log_message, require_condition, require_within, run_scenario

REPLICA_IDS = [f"region0-replica-{index}" for index in range(3)]
QUOTA_PERIOD_US = 100_000


def add_arguments(parser):
    parser.add_argument("--slowdown", type=int, default=6, help="a throttled replica gets 1/SLOWDOWN of its core")
    parser.add_argument("--cgroup", type=Path, help="a cgroup v1 cpu directory for quotas, instead of busy loops")
    parser.add_argument("--all", action="store_true", help="throttle every replica")
    parser.add_argument("--during-uploads", action="store_true", help="throttle 3 s into round 2, not before it")
    parser.add_argument("--kill", action="store_true", help="kill the leader during the uploads of round 3")
    parser.add_argument("--sites", type=int, default=48)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--period-s", type=int, default=25)


def start_process(command, **options):
    process = subprocess.Popen(command, **options)
    CLEANUP.callback(process.wait)
    CLEANUP.callback(process.terminate)
    return process


def list_children(pid):
    listing = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, text=True).stdout
    return list(map(int, listing.split()))


def pin_processes(bench_pid, cores):
    """Returns the process id of each running replica."""
    replica_pids = {}
    for pid in [bench_pid, *list_children(bench_pid)]:
        with suppress(OSError):
            node_id = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")[-1]
            core = cores[-1]
            if node_id in REPLICA_IDS:
                replica_pids[node_id] = pid
                core = cores[REPLICA_IDS.index(node_id)]
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with suppress(OSError):
                    os.sched_setaffinity(int(thread_id), {core})
    return replica_pids


def remove_cgroup(directory):
    for pid in (directory / "cgroup.procs").read_text().split():
        with suppress(OSError):
            (directory.parent / "cgroup.procs").write_text(pid)
    directory.rmdir()


def throttle_replica(arguments, pid):
    if arguments.cgroup:
        directory = arguments.cgroup / f"nareva-{pid}"
        directory.mkdir()
        CLEANUP.callback(remove_cgroup, directory)
        (directory / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
        (directory / "cpu.cfs_quota_us").write_text(str(QUOTA_PERIOD_US // arguments.slowdown))
        (directory / "cgroup.procs").write_text(str(pid))
        return
    for _ in range(arguments.slowdown - 1):
        os.sched_setaffinity(start_process(["sh", "-c", "while :; do :; done"]).pid, os.sched_getaffinity(pid))


def read_logs(run_directory):
    return {node_id: "".join(map(Path.read_text, run_directory.rglob(f"{node_id}.log"))) for node_id in REPLICA_IDS}


def list_leaders(run_directory):
    """Returns the leader of each term, in order."""
    terms = [
        (int(term), node_id)
        for node_id, log in read_logs(run_directory).items()
        for term in re.findall(r"(?<!not )leader in term (\d+)", log)
    ]
    return [node_id for _, node_id in sorted(set(terms))]


def create_workload(arguments):
    kill = {"round": 3, "when": {"accepted": 12}, "action": "kill", "target": "region:0:leader", "duration_s": 15}
    return {
        "seed": 3,
        "regions": [arguments.sites],
        "rounds": arguments.rounds,
        "period_s": arguments.period_s,
        "national_replicas": 1,
        "epsilon": 3,
        "budget_rounds": 2160,
        "faults": [kill] if arguments.kill else [],
        "expect": {"min_saved_versions": arguments.rounds, "min_included_fraction": 1.0},
    }


def run_case(arguments, work_directory):
    cores = sorted(os.sched_getaffinity(0))[:4]
    require_condition(len(cores) == 4, f"needs 4 cores, but has {cores}")
    del os.environ["NAREVA_JAVA_OPTS"]
    workload, report, output, run = (work_directory / name for name in ("workload.json", "report.json", "log", "run"))
    workload.write_text(json.dumps(create_workload(arguments)))
    with output.open("w") as stream:
        command = [arguments.product / "bin/nareva", "bench", workload, "--work-dir", run, "--report", report]
        bench = start_process(command, stdout=stream, stderr=subprocess.STDOUT)

    def wait_for_output(text):
        require_within(lambda: text in output.read_text() or bench.poll() is not None, 300, text, interval_s=0.05)
        require_condition(bench.poll() is None, output.read_text())

    wait_for_output("round 1: saved")
    replica_pids = pin_processes(bench.pid, cores)
    earlier_leaders = list_leaders(run)
    if arguments.during_uploads:
        wait_for_output("round 2: opened")
        with suppress(subprocess.TimeoutExpired):
            bench.wait(3)
    slow_ids = [] if arguments.control else REPLICA_IDS if arguments.all else earlier_leaders[-1:]
    for node_id in slow_ids:
        throttle_replica(arguments, replica_pids[node_id])
    log_message(f"throttled {slow_ids}")
    while bench.poll() is None:
        pin_processes(bench.pid, cores)  # A killed replica restarts.
        with suppress(subprocess.TimeoutExpired):
            bench.wait(2)

    for log in read_logs(run).values():
        print(
            *re.findall(r"^.*(?:stepping down|CPU|copying payloads|leader in term|: opened).*\n", log, re.MULTILINE),
            sep="",
        )
    require_condition(report.exists(), output.read_text())
    result = json.loads(report.read_text())
    leaders = list_leaders(run)[len(earlier_leaders) :]
    is_move_expected = len(slow_ids) == 1
    holds = (
        result["passed"]
        and len(leaders) == is_move_expected + arguments.kill
        and not (is_move_expected and slow_ids[0] in leaders)
    )
    durations = [each["round_s"] for each in result["rounds"]]
    return holds, (
        f"rounds of {durations} s; throttled {slow_ids}; later leaders {leaders}; "
        f"CPU {result['cpu_s']}; failures {result['failures'] + result['violations']}"
    )


if __name__ == "__main__":
    run_scenario(run_case, timeout_s=900, add_arguments=add_arguments)
