"""O9: applies ordinary faults to a directory of backups. Runs every case unless --case selects some.

interrupted-first-run needs strace.
"""

import itertools
import os
import re
import shutil
import subprocess

from federation import Federation, build_toml, describe_result
from harness.scenario import log_message, require_condition, run_scenario

NODE_ID = "national-0"
REHEARSAL_NUMBERS = itertools.count()


def run_backup(federation, directory, *options, node_id=NODE_ID, prefix=()):
    result = federation.run_command(
        "backup", federation.get_node_directory(node_id), directory, *options, prefix=prefix
    )
    log_message(f"backup {' '.join(options)}: {describe_result(result)}")
    return result


def add_snapshots(federation, directory, snapshot_count):
    for _ in range(snapshot_count):
        federation.require_version(federation.get_latest_number() + 1)
        require_condition(run_backup(federation, directory).returncode == 0, "a backup without a fault failed")
    return sorted(os.listdir(directory / "snapshots"))


def rehearse_restore(federation, directory, *options):
    """Restores to another data_directory, as recovery.md describes. Returns the result and that directory."""
    node_directory = federation.get_node_directory(NODE_ID)
    config = node_directory / f"rehearsal-{next(REHEARSAL_NUMBERS)}.toml"
    data_directory = federation.work_directory / config.stem
    text = re.sub(r"(?m)^data_directory.*$", "", (node_directory / "node.toml").read_text())
    config.write_text(f'data_directory = "{data_directory}"\n{text}')
    result = federation.run_command("restore", config, directory, *options)
    log_message(f"restore {' '.join(options)}: {describe_result(result)}")
    return result, data_directory


def check_damaged_payload(federation, directory, has_trigger):
    names = add_snapshots(federation, directory, 3)
    weights_hash = federation.hash_history(0)["0/weights"]
    if has_trigger:
        path = next((directory / "objects").glob(f"{weights_hash}-*"))
        content = bytearray(path.read_bytes())
        content[-1] ^= 1
        path.write_bytes(content)
    restored_count = sum(
        (rehearse_restore(federation, directory, "--snapshot", name)[1] / "raft").exists() for name in names
    )
    return restored_count == len(names), f"{restored_count} of {len(names)} snapshots can be restored"


def check_missing_object(federation, directory, has_trigger):
    names = add_snapshots(federation, directory, 2)
    older_objects, newer_objects = (
        {line.split()[0] for line in (directory / "snapshots" / name).read_text().splitlines()[1:] if "/log_" in line}
        for name in names
    )
    if has_trigger:
        (directory / "objects" / min(older_objects - newer_objects)).unlink()
    verify_status = run_backup(federation, directory, "--verify").returncode
    restore_status = rehearse_restore(federation, directory, "--snapshot", names[0])[0].returncode
    return (
        verify_status != 0 or restore_status == 0,
        f"--verify exits with {verify_status}, and the older snapshot's restore with {restore_status}",
    )


def check_future_snapshot(federation, directory, has_trigger):
    (name,) = add_snapshots(federation, directory, 1)
    if has_trigger:
        # The name is a snapshot's only timestamp, so this equals one run with the clock a year ahead.
        (directory / "snapshots" / name).rename(directory / "snapshots" / f"{int(name[:4]) + 1}{name[4:]}")
    newest_name = run_backup(federation, directory).stdout.partition("Saved snapshot ")[2].split(" ")[0]
    restores_newest = newest_name in rehearse_restore(federation, directory)[0].stdout
    result = run_backup(federation, directory, "--keep", "1")
    is_kept = result.returncode != 0 or any(each in result.stdout for each in os.listdir(directory / "snapshots"))
    return (
        restores_newest and is_kept,
        f"restore selects the last saved snapshot: {restores_newest}; --keep 1 keeps the one it reports: {is_kept}",
    )


def check_interrupted_first_run(federation, directory, has_trigger):
    if has_trigger:
        calls = "rename,renameat,renameat2"
        result = run_backup(
            federation,
            directory,
            prefix=[
                "strace",
                "-f",
                "-o",
                os.devnull,
                "-e",
                f"trace={calls}",
                "-e",
                f"inject={calls}:signal=KILL:when=1",
            ],
        )
        require_condition(result.returncode in (-9, 137), "strace did not kill the first backup")
    exit_status = run_backup(federation, directory).returncode
    return exit_status == 0, f"the next backup exits with {exit_status}"


def check_full_disk(federation, directory, has_trigger):
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
    try:
        add_snapshots(federation, directory, 4)
        if has_trigger:
            used_size = shutil.disk_usage(directory).used
            subprocess.run(["mount", "-o", f"remount,size={used_size + 8192}", directory], check=True)
        federation.require_version(federation.get_latest_number() + 1)
        exit_statuses = [run_backup(federation, directory, "--keep", "1").returncode for _ in range(2)]
        snapshot_count = len(os.listdir(directory / "snapshots"))
        return exit_statuses[-1] == 0, f"--keep 1 exits with {exit_statuses}, and {snapshot_count} snapshots remain"
    finally:
        subprocess.run(["umount", directory], check=True)


CASES = {
    "damaged-payload": check_damaged_payload,
    "missing-object": check_missing_object,
    "future-snapshot": check_future_snapshot,
    "interrupted-first-run": check_interrupted_first_run,
    "full-disk": check_full_disk,
}


def run_test(arguments, work_directory):
    federation = Federation(arguments.product, work_directory, build_toml(national_replicas=1, period="5s"))
    federation.start_all_nodes()
    federation.require_version(1)
    results = {
        name: CASES[name](federation, work_directory / name, not arguments.control) for name in arguments.case or CASES
    }
    return (
        all(holds for holds, _ in results.values()),
        " / ".join(f"{name} {'holds' if holds else 'fails'}: {text}" for name, (holds, text) in results.items()),
    )


run_scenario(run_test, 900, lambda parser: parser.add_argument("--case", action="append", choices=CASES))
