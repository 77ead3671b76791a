"""Write format-5-tasks.zip.zst: a supplied model, tasks, readers, snapshots and backups.

Usage: generate_tasks.py CHECKOUT 5, as for generate.py. It also needs zstd.
"""

import hashlib
import io
import json
import subprocess
import sys
import urllib.request
import zipfile
from pathlib import Path

import numpy as np
from generate import (
    CHECKOUT,
    EXPECTED,
    FEDERATION,
    ROOT,
    get_latest_number,
    get_url,
    have_snapshots,
    list_nodes,
    run_command,
    start_process,
    wait_until,
    write_archive,
    write_reader_states,
    write_records,
)

TASK = """id = "ward"
model.dimension = 256
privacy = { share = 0.2, planned_rounds = 4 }
schedule.period = "0s"
records = { label = "readmitted", categorical = ["ward"], numeric = ["days"] }
"""


def write_settings():
    sys.path.insert(0, str(CHECKOUT / "clients/python/src"))
    import nareva

    weights = {"layer.weight": np.linspace(-1, 1, 256, dtype=np.float32)}
    nareva.save_weights(weights, ROOT / "initial.safetensors")
    (ROOT / "trainer").mkdir()
    sites = ", ".join(f'{{ csv = "{write_records(f"north-{index}", 100)}" }}' for index in range(8))
    (ROOT / "federation.toml").write_text(f"""name = "format-5-tasks"
base_port = 9100
model = {{ initial = "initial.safetensors", clip_norm = 0.1 }}
privacy = {{ unit = "hospital", epsilon = 8, share = 0.5, planned_rounds = 400 }}
schedule = {{ period = "0s", start_paused = true }}
[trainer]
command = ["/bin/sh", "-c", "cp $NAREVA_MODEL $NAREVA_OUTPUT"]
directory = "trainer"
[[regions]]
id = "north"
replicas = 1
sites = [{sites}]
""")
    return ROOT / "federation.toml"


def fetch_path(path):
    with urllib.request.urlopen(f"{get_url()}/v1/{path}") as response:
        return response.read()


def write_federation(processes):
    EXPECTED.mkdir()
    for site in list_nodes("*-site-*"):
        policy = site / "policy.toml"
        policy.write_text('training_duration = "1s"\n' + policy.read_text())
    for pattern in ("ward", "query-*"):
        run_command("task", "join", FEDERATION, pattern, "--share", 0.2)
    processes.append(start_process("site", *list_nodes("*-site-*")))
    wait_until(lambda: get_latest_number() == 0)
    run_command("resume", FEDERATION)
    wait_until(have_snapshots)
    (ROOT / "task.toml").write_text(TASK)
    run_command("task", "add", FEDERATION, ROOT / "task.toml")
    wait_until(lambda: json.loads(fetch_path("tasks/ward/models/latest"))["version"] >= 2)
    run_command("task", "pause", FEDERATION, "ward")
    run_command("pause", FEDERATION)
    statistic = '{ type = "mean", column = "days", min = 1, max = 14 }'
    (ROOT / "query.toml").write_text(f"max_records = 100\nstatistics = [{statistic}]\n")
    options = ["--share", 0.05, "--id", "query-days", "--yes"]
    run_command("query", FEDERATION, ROOT / "query.toml", *options)
    run_command("model", "approve", FEDERATION, 5, "--accept-miscalibration")
    for name in ("active", "revoked"):
        token = run_command("reader", "add", FEDERATION, name, "--scope", "models")
        (EXPECTED / f"{name}.token").write_text(token)
    run_command("reader", "revoke", FEDERATION, "revoked")

    (EXPECTED / "tasks.json").write_text(run_command("task", "list", FEDERATION, "--json"))
    numbers = [0, 1, 5, 31, 32, 33, get_latest_number()]
    paths = [f"models/{number}/{name}" for number in numbers for name in ("record", "weights")]
    paths += ["models/latest/record", "models/approved/weights", "tasks/query-days/result"]
    paths += ["tasks/ward/models/2/weights"]
    hashes = {path: hashlib.sha256(fetch_path(path)).hexdigest() for path in paths}
    (EXPECTED / "hashes.json").write_text(json.dumps(hashes, indent=1))
    for site in list_nodes("*-site-*"):
        (EXPECTED / f"{site.name}.json").write_text(run_command("ledger", site, "--json"))
    for node in list_nodes("national-0", "north-replica-0", "north-site-0"):
        run_command("backup", node, ROOT / "backups" / node.name)
    write_reader_states()


def compress_archive(path):
    """Replicas and backups repeat each other's files, so one stream takes a seventh of the size."""
    output = io.BytesIO()
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(output, "w") as target:
        for name in source.namelist():
            target.writestr(name, source.read(name))
    command = ["zstd", "-19", "--long=27", "--force", "-o", f"{path}.zst"]
    subprocess.run(command, input=output.getvalue(), check=True)
    path.unlink()


write_archive("format-5-tasks", write_settings(), write_federation)
compress_archive(Path(__file__).with_name("format-5-tasks.zip"))
