"""O14: restarts a national follower that status marks as safe while the other follower is isolated from its peers.

Only the Raft links of the isolated follower are cut, so the operator still reaches it. Needs nft.
"""

import re
import subprocess
import time

from federation import Federation, build_toml
from harness.scenario import log_message, require_condition, run_scenario


def get_link_address(source_index, target_index):
    return f"127.0.{source_index + 1}.{target_index + 1}"


def configure_raft_links(federation):
    """Gives each directed Raft link its own loopback address, through raft_listen and dial.raft."""
    ports = [federation.get_port(node_id) - 1 for node_id in federation.national_ids]
    for index, node_id in enumerate(federation.national_ids):
        path = federation.get_node_directory(node_id) / "node.toml"
        lines = [f'raft_listen = "0.0.0.0:{ports[index]}"']
        lines += [
            f'dial.raft.{peer_id} = "{get_link_address(index, peer_index)}:{ports[peer_index]}"'
            for peer_index, peer_id in enumerate(federation.national_ids)
            if peer_index != index
        ]
        path.write_text("\n".join(lines) + "\n" + re.sub(r"(?m)^raft_listen.*$", "", path.read_text()))


def isolate_replica(index):
    addresses = [get_link_address(*link) for peer in range(3) for link in ((index, peer), (peer, index))]
    rules = (
        "table inet faults { chain input { type filter hook input priority 0; "
        f"ip daddr {{ {', '.join(set(addresses))} }} drop; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, build_toml())
    configure_raft_links(federation)
    federation.start_all_nodes()
    federation.require_version(2)
    leader_id = federation.get_status()["groups"][0]["leader"]
    isolated_id, restarted_id = [node_id for node_id in federation.national_ids if node_id != leader_id]
    if not arguments.control:
        isolate_replica(federation.national_ids.index(isolated_id))
    time.sleep(45)
    status = federation.get_status()
    print(federation.run_command("status", federation.directory).stdout)
    replicas = {replica["id"]: replica for replica in status["groups"][0]["replicas"]}
    log_message(f"isolated: {replicas[isolated_id]}; problems: {status['problems']}")
    if not replicas[restarted_id]["safe_to_restart"]:
        require_condition(not arguments.control, f"{restarted_id} is not safe to restart in a healthy group")
        return True, f"status does not mark {restarted_id} as safe"
    version = federation.get_latest_number(leader_id)
    require_condition(version > 2, "the group made no progress before the restart")
    federation.stop_processes(restarted_id)
    federation.start_processes(restarted_id)
    has_progress = federation.wait_for_version(version + 3, 90, leader_id)
    http_status = federation.fetch_path("latest", leader_id)[0]
    if has_progress:
        return True, f"training continued after the restart of {restarted_id}"
    return False, (
        f"status reported {len(status['problems'])} problems and marked {restarted_id} as safe; "
        f"90 s after its restart there is no progress, and latest answers {http_status}"
    )


run_scenario(run_test)
