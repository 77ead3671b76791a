#!/usr/bin/env python3
"""O6: the documented cleanup after a renewal must leave the node its current keys.

enrolment.md: "delete the old signing.key, or the older keys-N". The script renews three times, and
after each deletes every keys-N but the highest. With --delete-key-files it instead deletes the key file of the
previous keys, wherever they are. --control deletes nothing.
"""

import shutil
import sys

from federation import Federation, build_toml
from harness.scenario import require_condition, run_on_federation, wait_until

NODE_ID = "keyholder-0"


def check_cleanup(federation, is_control):
    federation.initialize_nodes(build_toml())
    directory = previous_directory = federation.get_node_directory(NODE_ID)
    names = []
    for _ in range(2 if "--delete-key-files" in sys.argv else 3):
        request = federation.renew_keys(NODE_ID)
        names.append(request.parent.name)
        require_condition(federation.try_sign_roster("--replace", request).returncode == 0, "roster sign failed")
        federation.install_roster(NODE_ID)
        if not is_control and (previous_directory == directory or "--delete-key-files" in sys.argv):
            (previous_directory / "signing.key").unlink()
        elif not is_control:
            for older_directory in sorted(directory.glob("keys-*"), key=lambda path: int(path.name[5:]))[:-1]:
                shutil.rmtree(older_directory)
        previous_directory = request.parent
    federation.start_process(NODE_ID)
    wait_until(
        lambda: federation.processes[NODE_ID].poll() is not None or "listening" in federation.read_log(NODE_ID),
        90,
    )
    if federation.processes[NODE_ID].poll() is None:
        return True, f"the renewals wrote {names}, and the node starts"
    return (
        False,
        f"the renewals wrote {names}; the node exits: {federation.read_log(NODE_ID).splitlines()[-1]}",
    )


run_on_federation(Federation, check_cleanup)
