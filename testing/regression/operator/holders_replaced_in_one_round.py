"""O7, O8, P8: two accepted rosters that each replace 2 key holders become active together, and nothing is served.

Four key holders move to new machines. `roster sign` refuses that in one roster, and advises several rosters. Both are
published during one round. Every old and new machine runs throughout. The control publishes the second roster after
the first has become active.
"""

from operator_federation import Federation, build_toml, describe_result

from harness.scenario import log_message, require_condition, require_within, run_on_federation

MOVED_IDS = [f"keyholder-{index}" for index in range(4)]
RECOVERY_TIMEOUT_S = 90


def request_new_machine(federation, index):
    node_id = MOVED_IDS[index]
    directory = federation.get_node_directory(f"new-{node_id}")
    identity = ("--id", node_id, "--role", "keyholder", "--root-public-key", federation.root_public_key)
    federation.run_checked("enrol", "request", directory, *identity, "--address", f"127.0.0.1:{7700 + index}")
    return directory / f"{node_id}.request"


def wait_for_collection(federation):
    previous_round = federation.fetch_version()["round"]

    def is_collecting():
        region = federation.get_status()["groups"][1]
        return region["round"] > previous_round and region["phase"] == "collecting"

    require_within(is_collecting, 60, "the next round is collecting")


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8)], schedule='period = "0s"'))
    federation.update_policy(*federation.site_groups["sites"], training_duration="25s")
    federation.start_all_nodes()
    requests = [request_new_machine(federation, index) for index in range(4)]
    signing = ("roster", "sign", "--root-key", federation.root_key, "--from", federation.roster, "-o", "refused")
    log_message("one roster:", describe_result(federation.run_command(*signing, "--replace", *requests)))
    rosters = []
    for offset in (0, 2):
        federation.sign_roster("--replace", *requests[offset : offset + 2])
        rosters.append(federation.roster)
        federation.install_roster(*(f"new-{each}" for each in MOVED_IDS[offset : offset + 2]))
    federation.start_processes(*(f"new-{each}" for each in MOVED_IDS))
    federation.require_version(1)
    wait_for_collection(federation)

    log_message(federation.run_checked("roster", "publish", federation.operator, rosters[0]))
    if is_control:
        federation.require_version(2)
        wait_for_collection(federation)
    last_number = federation.get_latest_number()
    result = federation.run_command("roster", "publish", federation.operator, rosters[1])
    log_message(describe_result(result))
    require_condition(federation.get_latest_number() == last_number, "the round ended during the publication")

    latest = federation.wait_for_version(last_number + 2, RECOVERY_TIMEOUT_S)
    require_condition(all(each.poll() is None for each in federation.processes.values()), "a node has exited")
    status = federation.get_status()
    log_message("problems:", status["problems"])
    states = {each["id"]: each["state"] for each in status["key_holders"]}
    return bool(latest), (
        f"version {last_number + 2} is served: {bool(latest)}; GET latest: {federation.fetch_path('latest')[0]};"
        f" key holders: {states}"
    )


run_on_federation(Federation, run_test)
