#!/usr/bin/env python3
"""Runs a Nareva cluster under faults, records its history and checks it. Needs Linux, root, nft and Python 3.11.

Exit status: 0 if the promises hold, 1 if one is broken, 2 if the harness failed. The seed fixes the faults, not their timing.
"""

import argparse
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

import combination_scenarios  # noqa: F401  (registers its scenario)
import faults
import grant_scenarios  # noqa: F401  (registers its scenario)
import quorum_scenarios  # noqa: F401  (registers its scenarios)
import reader_scenarios  # noqa: F401  (registers its scenario)
import roster_scenarios  # noqa: F401  (registers its scenarios)
import scenarios
import standby_scenarios  # noqa: F401  (registers its scenarios)
import task_scenarios  # noqa: F401  (registers its scenario)
from observe import Observer
from task_checks import list_withheld_files

from cluster import Cluster
from harness.scenario import enter_namespaces


def record_final_state(cluster, observer):
    """Pauses training, reads every file of every version from each national replica, scans the disks and audits."""
    cluster.operator_lock.acquire(timeout=120)
    faults.pause_training(cluster)
    observer.stop()
    national = cluster.groups["national"]
    observer.read_version(national[0], "latest")
    for _ in range(3):
        observer.fetch_history()

    withheld_files = list_withheld_files(list(observer.versions.values()))

    def read_all_files(node):
        unreadable = []
        for number, files in sorted(observer.record_files.items()):
            for name in ["record"] if number in observer.lost_numbers else ["record", *files]:
                expected_status = 403 if (number, name) in withheld_files else 200
                if len(unreadable) < 5 and all(
                    observer.read_file(node, number, name)[0] != expected_status for _ in range(2)
                ):
                    unreadable.append([number, name])
        cluster.record("final_read", node=node.name, unreadable=unreadable)

    scenarios.join_threads(
        [scenarios.start_thread(cluster, faults.wait_until_ready, cluster, node, 60) for node in cluster.replicas]
    )
    scenarios.join_threads([scenarios.start_thread(cluster, read_all_files, node) for node in national])
    cluster.run_command(
        "audit",
        "--roster",
        cluster.root / "roster",
        "--root-key",
        cluster.root_key,
        "--url",
        f"http://127.0.0.1:{national[0].http_port}",
        *(["--token-file", "observer.token"] if cluster.token else []),
    )
    cluster.record(
        "note",
        snapshots={node.name: len(list(node.data.glob("raft/*/sm/snapshot*.md5"))) for node in cluster.replicas},
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=Path, help="the directory that holds bin/nareva")
    parser.add_argument("--control", action="store_true", help="run without faults")
    parser.add_argument("--scenario", choices=scenarios.SCENARIOS, default="mixed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=600, help="the time in which faults start")
    parser.add_argument(
        "--work",
        type=Path,
        help="a new directory that is kept; by default only a failed run's is kept",
    )
    parser.add_argument("--unit", choices=("hospital", "patient"))
    setting_names = (
        "period_s",
        "deadline_s",
        "grace_s",
        "national_count",
        "regional_count",
        "region_count",
        "dimension",
        "planned_rounds",
    )
    for name in setting_names:
        parser.add_argument("--" + name.replace("_", "-"), type=int)
    options = parser.parse_args()
    enter_namespaces()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    work = (options.work or Path(tempfile.mkdtemp(prefix="nareva-history-"))).resolve()
    print(f"pid {os.getpid()}, files in {work}", flush=True)
    run_scenario, settings = scenarios.SCENARIOS["control" if options.control else options.scenario]
    settings = {
        **settings,
        **{name: value for name in (*setting_names, "unit") if (value := getattr(options, name)) is not None},
    }
    cluster = Cluster(options.product.resolve(), work, **settings)
    observer = cluster.observer = Observer(cluster)
    try:
        cluster.start()
        observer.start()
        observer.start_job(2, scenarios.act_as_operators, cluster)
        if not scenarios.wait_for_progress(cluster, "start", timeout=300):
            raise RuntimeError("the cluster served no version with all sites")
        run_scenario(cluster, random.Random(options.seed), cluster.get_time() + options.duration_s)
        record_final_state(cluster, observer)
    except (Exception, KeyboardInterrupt):
        cluster.record("problem", rule="harness_error", detail=traceback.format_exc())
    finally:
        observer.is_stopped = True
        cluster.close()
    observer.read_logs()
    shutil.rmtree(work / "tmp", ignore_errors=True)
    events = list(cluster.events)
    (work / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    import check

    status = check.print_report(events)
    if not status and not options.work:
        shutil.rmtree(work)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
