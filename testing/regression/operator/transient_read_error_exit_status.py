"""O13: one EIO while a node reads its intact roster gives status 2, after which the units never restart it.

strace fails the first read of the file. The control injects nothing, and each node must keep running.
"""

import re
import subprocess

from operator_federation import Federation, build_toml

from harness.scenario import log_message, run_on_federation

NODES = [
    ("keyholder-0", "keyholder", "keyholder"),
    ("national-0", "aggregator", "national"),
    ("a-site-0", "site", "site"),
]


def run_test(federation, is_control):
    federation.initialize_nodes(build_toml(federation.work_directory, [("a", 1, 8)]))
    stopped_units = []
    for node_id, command, role in NODES:
        directory = federation.get_node_directory(node_id)
        injection = () if is_control else ("-e", "inject=read:error=EIO:when=1")
        prefix = ("strace", "-f", "-qq", "-o", "/dev/null", "-P", directory / "roster", "-e", "trace=read", *injection)
        process = federation.start_command(node_id, command, directory, prefix=prefix)
        try:
            exit_status = process.wait(15)
        except subprocess.TimeoutExpired:
            exit_status = None
        federation.kill_processes(node_id)
        log_message(node_id, "exit status:", exit_status, federation.read_log(node_id)[-60:].strip())
        unit = (federation.product / f"deploy/systemd/nareva-{role}.service").read_text()
        if str(exit_status) in " ".join(re.findall("(?m)^RestartPreventExitStatus=(.*)", unit)).split():
            stopped_units.append(f"nareva-{role}")
    return not stopped_units, f"units whose RestartPreventExitStatus has the node's status: {stopped_units}"


run_on_federation(Federation, run_test)
