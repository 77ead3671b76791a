"""The search for a faulty site excludes nobody if one region's sites missed the first failed round.

3 regions of 12 sites, with the default min_sites. a-site-9 masks wrongly. The sites of region c are offline in round 1
only. --control starts them before round 1. FaultyMaskAgent.java injects the fault into that one site; all other
processes are unchanged.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from federation import Federation
from harness.scenario import log_message, require_condition, require_within, run_on_federation

FAULTY_ID = "a-site-9"
MAX_UNNARROWED_ROUNDS = 5  # Consecutive failed rounds in which all sites pay.


def build_agent(federation):
    java_home = subprocess.check_output([federation.product / "bin/find-jdk"], text=True).strip()
    output_directory = federation.work_directory / "agent"
    source = Path(__file__).resolve().parent / "FaultyMaskAgent.java"
    subprocess.run([f"{java_home}/bin/javac", "-d", output_directory, source], check=True)
    manifest, jar = federation.work_directory / "manifest.txt", federation.work_directory / "agent.jar"
    manifest.write_text("Premain-Class: FaultyMaskAgent\n")
    subprocess.run([f"{java_home}/bin/jar", "cfm", jar, manifest, "-C", output_directory, "."], check=True)
    return jar


def check_search(federation, is_control):
    regions = "".join(f'[[regions]]\nid = "{region_id}"\nreplicas = 1\nsites = 12\n' for region_id in "abc")
    federation.create_nodes(
        'name = "check"\nrecord_count = 200\nnational.replicas = 1\nmodel.dimension = 4096\n'
        f'[privacy]\nplanned_rounds = 100\n[schedule]\nperiod = "0s"\nstart_paused = true\n{regions}'
    )
    site_ids = federation.site_groups["sites"]
    federation.update_policy(*site_ids, training_duration="500ms")
    late_ids = [site_id for site_id in site_ids if site_id.startswith("c-")]
    federation.site_groups = {
        "sites": [site_id for site_id in site_ids if site_id not in (FAULTY_ID, *late_ids)],
        "sites-c": late_ids,
    }
    federation.environments[FAULTY_ID] = {
        "NAREVA_JAVA_OPTS": f"{os.environ['NAREVA_JAVA_OPTS']} -javaagent:{build_agent(federation)}"
    }
    federation.start_processes(*federation.list_servers(), "sites", "sites-c", FAULTY_ID)
    federation.require_version(0)
    time.sleep(10)

    def list_outcomes():
        return [event[2] for event in federation.find_events("national", r"(round \d+: (?:saved|refused).*)")]

    if not is_control:
        federation.send_signal(signal.SIGSTOP, "sites-c")
        time.sleep(5)
    federation.run_checked("resume", federation.directory)
    require_within(list_outcomes, 120, "the end of round 1", 0.02)
    federation.send_signal(signal.SIGCONT, "sites-c")
    require_condition("INTEGRITY_FAILURE" in list_outcomes()[0], list_outcomes()[0])

    def list_barred_ids():
        return [event[2] for event in federation.find_events("national", r"round \d+: barred (\S+)")]

    def count_failures():
        return sum("INTEGRITY_FAILURE" in outcome for outcome in list_outcomes())

    def list_payer_counts():
        rounds = [event[2] for event in federation.find_events("", r"round (\d+): spend recorded")]
        return [rounds.count(number) for number in sorted(set(rounds), key=int)]

    def is_stalled():
        counts = list_payer_counts()[: len(list_outcomes())]
        return counts[-MAX_UNNARROWED_ROUNDS:] == [len(site_ids)] * MAX_UNNARROWED_ROUNDS

    require_within(lambda: list_barred_ids() or is_stalled(), 300, "a bar or a stalled search", 1)
    status, payer_counts = federation.get_status_text(), list_payer_counts()
    outcomes = list_outcomes()
    log_message("\n".join(outcome[:110] for outcome in outcomes))
    log_message(status)
    return (
        list_barred_ids() == [FAULTY_ID],
        f"{count_failures()} failed rounds; barred: {list_barred_ids()}; latest version {federation.get_number()}; paying sites by round: {payer_counts}",
    )


run_on_federation(Federation, check_search, 500)
