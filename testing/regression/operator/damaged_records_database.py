"""O15, O16, P9: a key holder whose records.db cannot be read fails every vote, but reports itself healthy.

The roster of 4,000 sites, of which 10 run, moves to records.db at a key holder's restart. Two stopped holders get a
damaged first page of that file, and start again. The operator then stops a third, which `status` marks as safe to
restart. The control leaves the files intact.
"""

import json
import time

from operator_federation import Federation

from harness.scenario import log_message, require_condition, require_within, run_on_federation, send_request

TOML = (
    'name = "trial"\nrecord_count = 20\n[model]\ndimension = 4000\n[privacy]\nplanned_rounds = 2000\nmin_sites = 8\n'
    '[schedule]\nperiod = "2s"\ndeadline = "20s"\ngrace = "5s"\n[national]\nreplicas = 1\n'
    '[[regions]]\nid = "a"\nreplicas = 1\nsites = 4000\n'
)
METRICS_PORT = 19000


def run_test(federation, is_control):
    federation.create_nodes(TOML)
    federation.operator = federation.get_node_directory("operator")
    federation.site_groups["sites"] = [f"a-site-{index}" for index in range(10)]
    holder_ids = federation.list_nodes("keyholder*")
    federation.start_all_nodes()
    federation.require_version(2, 90)
    federation.pause_training()
    damaged_ids, stopped_id = holder_ids[:2], holder_ids[2]

    def restart_holders(is_damaged):
        federation.kill_processes(*damaged_ids)
        for index, holder_id in enumerate(damaged_ids):
            if is_damaged:
                with open(federation.get_data_directory(holder_id) / "records.db", "r+b") as database:
                    database.write(bytes(4096))
            federation.start_processes(holder_id, options=("--metrics", METRICS_PORT + index))
        for index in range(len(damaged_ids)):
            require_within(lambda: send_request(METRICS_PORT + index, "/healthz")[0] == 200, 60, "a key holder runs")
        federation.run_checked("resume", federation.operator)
        federation.require_version(federation.get_latest_number() + 3, 60)

    restart_holders(is_damaged=False)
    federation.pause_training()
    for holder_id in damaged_ids:
        require_condition((federation.get_data_directory(holder_id) / "records.db").exists(), "records.db is absent")
    restart_holders(is_damaged=not is_control)
    time.sleep(5)
    ready_statuses = [send_request(METRICS_PORT + index, "/readyz")[0] for index in range(len(damaged_ids))]
    status = federation.get_status()
    log_message("/readyz:", ready_statuses, "problems:", [each["summary"][:150] for each in status["problems"]])
    log_message(json.dumps({key: value for key, value in status.items() if "holder" in key})[:2000])
    log_message("log of", damaged_ids[0], federation.read_log(damaged_ids[0])[-600:])
    is_reported = any(damaged_ids[0] in each["summary"] for each in status["problems"])

    federation.stop_processes(stopped_id)
    time.sleep(5)
    first_number = federation.get_latest_number()
    time.sleep(30)
    last_number = federation.get_latest_number()
    log_message("releases:", len(federation.read_ledger("a-site-0")["releases"]), federation.list_problems())
    log_message("national log:", federation.read_log("national-0")[-900:])
    return is_reported or last_number > first_number, (
        f"/readyz {ready_statuses}; status names the holder: {is_reported};"
        f" in 30 s without {stopped_id}, latest went from {first_number} to {last_number}"
    )


run_on_federation(Federation, run_test)
