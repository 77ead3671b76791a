"""Write format-FORMAT.zip: a stopped federation of an old release, and what it reported.

Usage: generate.py CHECKOUT FORMAT, where CHECKOUT is this project at commit 5d5af29 for format 1,
2dc7599 for format 2, 7ac1c93 for format 3, 74c48b7 for format 4, or d9bc8913 for format 5. It needs
the ports from 9100 to 9140 and the Python package's dependencies, and takes under 10 minutes.
"""

import hashlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

CHECKOUT = Path(sys.argv[1]).resolve()
FORMAT = f"format-{sys.argv[2]}"
# Format 3 added the patient unit, with its own optimizer and evaluation.
HAS_PATIENT_UNIT = int(sys.argv[2]) >= 3
ROOT = Path(tempfile.mkdtemp())
FEDERATION = ROOT / "federation"
EXPECTED = ROOT / "expected"
SITE_COUNTS = {"north": 9, "south": 8}
REPLICA_COUNTS = {"north": 3, "south": 1}


def run_command(*arguments):
    command = [CHECKOUT / "bin/nareva", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_process(role, *nodes):
    options = ["--shared-cores"] if role == "site" and int(sys.argv[2]) >= 5 else []
    command = [CHECKOUT / "bin/nareva", role, *options, *nodes]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def list_nodes(*patterns):
    return sorted(node for pattern in patterns for node in (FEDERATION / "nodes").glob(pattern))


def wait_until(condition):
    while True:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.1)


def write_records(name, count):
    """Use cells whose encoding differs between formats 1 and 2."""
    generator = random.Random(name)
    codes = ["042", "0042", "E11.9", "E119", "250.1", "250.10", "v57", "I10"]
    lines = ["readmitted,ward,days,diagnoses"]
    for _ in range(count):
        days = generator.randint(1, 14)
        ward = generator.choice(["01", "1", "A", "-", "Na", "", "yes"])
        label = int(generator.random() < days / 30)
        lines.append(f"{label},{ward},{days},{' '.join(generator.sample(codes, 3))}")
    if HAS_PATIENT_UNIT:
        lines = [f"{index or 'id'},{line}" for index, line in enumerate(lines)]
    (ROOT / "records").mkdir(exist_ok=True)
    file = ROOT / f"records/{name}.csv"
    if not file.exists():  # A site declines once its export has changed in place.
        file.write_text("\n".join(lines) + "\n")
    return f"records/{name}.csv"


def write_settings(period):
    privacy, records = "epsilon = 8", ""
    if HAS_PATIENT_UNIT:
        privacy = 'unit = "patient", epsilon = 50'
        records = 'patient_id = "id"\nevaluation.held_out_fraction = 0.3\n'
    text = f"""name = "{FORMAT}"
base_port = 9100
model.dimension = 256
privacy = {{ {privacy}, planned_rounds = 8 }}
[records]
{records}label = "readmitted"
categorical = ["ward"]
numeric = ["days"]
code_lists = ["diagnoses"]
[schedule]
period = "{period}"
start_paused = true
"""
    for region, count in SITE_COUNTS.items():
        record_count = 600 if HAS_PATIENT_UNIT else 100
        files = [write_records(f"{region}-{index}", record_count) for index in range(count)]
        sites = ", ".join(f'{{ csv = "{file}" }}' for file in files)
        text += f'[[regions]]\nid = "{region}"\nreplicas = {REPLICA_COUNTS[region]}\n'
        text += f"sites = [{sites}]\n"
    (ROOT / "federation.toml").write_text(text)
    return ROOT / "federation.toml"


def read_national_config():
    return tomllib.loads((FEDERATION / "nodes/national-0/node.toml").read_text())


def get_url():
    return "http://" + read_national_config()["http"]["listen"]


def fetch_file(path):
    with urllib.request.urlopen(f"{get_url()}/v1/models/{path}") as response:
        return response.read()


def get_latest_number():
    return json.loads(fetch_file("latest"))["version"]


def train_version(number):
    run_command("resume", FEDERATION)
    wait_until(lambda: get_latest_number() == number)
    run_command("pause", FEDERATION)


def publish_second_roster():
    options = ["--root-key", FEDERATION / "root.key", "--from", FEDERATION / "roster"]
    options += ["--settings", write_settings("19s"), "-o", FEDERATION / "roster-2"]
    run_command("roster", "sign", *options)
    run_command("roster", "publish", FEDERATION, FEDERATION / "roster-2")


def fill_logs():
    jdk = subprocess.check_output([CHECKOUT / "bin/find-jdk"], text=True).strip()
    name = "FillFormat3Logs.java" if int(sys.argv[2]) >= 3 else "FillLogs.java"
    source = Path(__file__).with_name(name)
    command = [f"{jdk}/bin/java", "-cp", CHECKOUT / "cli/target/lib/*", source, FEDERATION]
    subprocess.run(command, check=True)


def have_snapshots():
    replicas = list_nodes("national-*", "*-replica-*")
    return all(any(node.glob("data/raft/*/sm/snapshot.*.md5")) for node in replicas)


def write_history(processes):
    """Save versions of every origin, on both sides of a snapshot."""
    processes.append(start_process("site", *list_nodes("*-site-*")))
    wait_until(lambda: get_latest_number() == 0)
    train_version(2)
    if int(sys.argv[2]) < 5:  # generate_tasks.py writes the snapshots of format 5.
        fill_logs()
        wait_until(have_snapshots)
    publish_second_roster()
    train_version(3)
    run_command("model", "get", FEDERATION, "--version=1", "-o", ROOT / "version-1.safetensors")
    run_command("model", "publish", FEDERATION, ROOT / "version-1.safetensors")
    train_version(5)
    run_command("model", "republish", FEDERATION, 3)
    train_version(7)


def write_expected_results():
    EXPECTED.mkdir()
    records = ROOT / write_records("held-out", 40)
    hashes = {}
    for number in range(get_latest_number() + 1):
        description = fetch_file(number)
        (EXPECTED / f"version-{number}.json").write_bytes(description)
        for name in [*json.loads(description)["artifacts"], "record"]:
            hashes[f"{number}/{name}"] = hashlib.sha256(fetch_file(f"{number}/{name}")).hexdigest()
        scores = run_command("model", "predict", FEDERATION, records, "--version", number)
        (EXPECTED / f"scores-{number}.csv").write_text(scores)
    (EXPECTED / "hashes.json").write_text(json.dumps(hashes, indent=1))
    for site in list_nodes("*-site-*"):
        (EXPECTED / f"{site.name}.json").write_text(run_command("ledger", site, "--json"))
    run_command("model", "finetune", FEDERATION, records, "-o", ROOT / "finetuned.safetensors")


def write_reader_states():
    options = ["--roster", FEDERATION / "roster", "--state", ROOT / "audit-state.json"]
    options += ["--root-key", read_national_config()["root_public_key"], "--url", get_url()]
    run_command("audit", *options)
    code = "import nareva, sys; nareva.ModelReader(sys.argv[1:2], sys.argv[2]).get_latest_version()"
    command = [sys.executable, "-c", code, get_url(), ROOT / "seen.db"]
    environment = os.environ | {"NAREVA_ROOT_PUBLIC_KEY": read_national_config()["root_public_key"]}
    subprocess.run(command, check=True, cwd=CHECKOUT / "clients/python/src", env=environment)


def write_archive(name, settings, write_federation):
    run_command("init", settings, FEDERATION)
    processes = [start_process("keyholder", node) for node in list_nodes("keyholder-*")]
    try:
        for node in list_nodes("national-*", "*-replica-*"):
            processes.append(start_process("aggregator", node))
        write_federation(processes)
    finally:
        # A kill leaves the newest releases in each ledger's write-ahead log.
        for process in processes:
            process.kill()
            process.wait()
    for node in list_nodes("*-site-*"):
        file = node / "node.toml"
        file.write_text(file.read_text().replace(str(ROOT), "../../.."))
    for file in FEDERATION.glob("nodes/*/data/cache/*/*"):
        file.touch()  # A verified copy is dated 1970, which ZIP cannot store.
    links = [file for file in ROOT.rglob("*") if file.is_symlink()]  # Nor can ZIP store those.
    targets = {str(link.relative_to(ROOT)): str(link.readlink()) for link in links}
    (EXPECTED / "links.json").write_text(json.dumps(targets, indent=1))
    for link in links:
        link.unlink()
    shutil.make_archive(str(Path(__file__).with_name(name)), "zip", ROOT)
    shutil.rmtree(ROOT)


def write_federation(processes):
    write_history(processes)
    write_expected_results()
    write_reader_states()


if __name__ == "__main__":
    write_archive(FORMAT, write_settings("30s"), write_federation)
