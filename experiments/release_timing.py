"""Measure what a region learns from the times of its sites' packets.

Runs a federation with one process for each site. Each site reaches its region through a TCP relay
that notes when bytes pass. Six sites run the built-in trainer, half of them on 20,000 records and
half on 400,000. Three run a command that in turn succeeds, crashes and hangs.

    python3 experiments/release_timing.py bin/nareva --rounds 30
"""

import argparse
import asyncio
import random
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from datetime import datetime
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

RECORD_COUNTS = [20_000, 400_000] * 3
COMMAND_BEHAVIOURS = ["success", "crash", "hang"]
SITE_COUNT = len(RECORD_COUNTS) + len(COMMAND_BEHAVIOURS)
COMPARISONS = [("20000 records", "400000 records"), ("success", "crash"), ("success", "hang")]
# Only a model, a spec and a payload are this large.
MIN_TRANSFER_SIZE = 4096
READ_SIZE = 1 << 20

TRAINER_SCRIPT = """\
[ "$NAREVA_ROUND" = 0 ] || case $(((NAREVA_ROUND + ${NAREVA_SITE##*-}) % 3)) in
  1) exit 1 ;;
  2) while :; do :; done ;;
esac
timeout 0.4 sh -c 'while :; do :; done'
cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"
"""

# At this epsilon, the failures are too few to pause training.
FEDERATION_TEMPLATE = """\
name = "timing"
base_port = {base_port}
privacy = {{ unit = "hospital", epsilon = 1, planned_rounds = {round_count} }}
national.replicas = 1
model.optimizer = "averaging"
records = {{ label = "label", categorical = ["unit"], numeric = ["stay"], code_lists = ["codes"] }}
regions = [{{ id = "north", replicas = [{{ port = {region_port} }}], sites = [{sites}] }}]
[schedule]
period = 0
deadline = "32s"
site_timeout = "1.5s"
max_rounds = {round_count}
start_paused = true
"""


class Packet(NamedTuple):
    time: float
    is_from_site: bool
    size: int


def write_records(path: Path, record_count: int) -> None:
    generator = random.Random(record_count)
    with path.open("w") as file:
        file.write("label,unit,stay,codes\n")
        for _ in range(record_count):
            codes = " ".join(f"C{int(20_000 ** generator.random())}" for _ in range(12))
            label = int(generator.random() < 0.12)
            file.write(f"{label},U{generator.randrange(30)},{generator.randrange(15)},{codes}\n")


def create_federation(options: argparse.Namespace, directory: Path) -> Path:
    for record_count in set(RECORD_COUNTS):
        write_records(directory / f"{record_count}.csv", record_count)
    sites = [f'{{ csv = "{count}.csv" }}' for count in RECORD_COUNTS]
    (directory / "federation.toml").write_text(
        FEDERATION_TEMPLATE.format(
            region_port=options.base_port,
            base_port=options.base_port + 3,
            round_count=options.rounds,
            sites=", ".join(sites + sites[:1] * len(COMMAND_BEHAVIOURS)),
        )
    )
    federation = directory / "federation"
    subprocess.run([options.nareva, "init", directory / "federation.toml", federation], check=True)
    (directory / "trainer").mkdir()
    (directory / "trainer/train.sh").write_text(TRAINER_SCRIPT)
    for index in range(len(RECORD_COUNTS), SITE_COUNT):
        add_setting(federation, index, 'trainer.command = ["sh", "train.sh"]')
        add_setting(federation, index, f'trainer.directory = "{directory}/trainer"')
    return federation


def add_setting(federation: Path, site_index: int, line: str) -> None:
    file = federation / f"nodes/north-site-{site_index}/node.toml"
    file.write_text(f"{line}\n{file.read_text()}")


async def copy_bytes(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    packets: list[Packet],
    is_from_site: bool,
) -> None:
    with suppress(OSError):
        while data := await reader.read(READ_SIZE):
            packets.append(Packet(time.time(), is_from_site, len(data)))
            writer.write(data)
            await writer.drain()
    writer.close()


async def relay_connection(
    port: int, packets: list[Packet], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with suppress(OSError):
        region_reader, region_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            copy_bytes(reader, region_writer, packets, is_from_site=True),
            copy_bytes(region_reader, writer, packets, is_from_site=False),
        )
    writer.close()


def start_node(nareva: str, node: Path, logs: Path) -> subprocess.Popen[bytes]:
    command = next((role for role in ("site", "keyholder") if role in node.name), "aggregator")
    with (logs / f"{node.name}.log").open("w") as log:
        return subprocess.Popen([nareva, command, node], stdout=log, stderr=log)


async def wait_for_log(nodes: list[subprocess.Popen[bytes]], log: Path, pattern: str) -> None:
    while not re.search(pattern, log.read_text()):
        for node in nodes:
            if node.poll() is not None:
                raise subprocess.CalledProcessError(node.returncode, node.args)
        await asyncio.sleep(1)


async def run_federation(options: argparse.Namespace, federation: Path) -> list[list[Packet]]:
    """Return the packets of each site."""
    packets_by_site: list[list[Packet]] = [[] for _ in range(SITE_COUNT)]
    for index, packets in enumerate(packets_by_site):
        relay = await asyncio.start_server(
            partial(relay_connection, options.base_port, packets), "127.0.0.1", 0
        )
        port = relay.sockets[0].getsockname()[1]
        add_setting(federation, index, f'dial.api.north-replica-0 = "127.0.0.1:{port}"')
    logs = federation / "logs"
    logs.mkdir()
    nodes = [start_node(options.nareva, node, logs) for node in (federation / "nodes").iterdir()]
    try:
        for index in range(SITE_COUNT):
            await wait_for_log(nodes, logs / f"north-site-{index}.log", "started in region")
        await wait_for_log(nodes, logs / "national-0.log", "leader in term")
        await asyncio.to_thread(subprocess.run, [options.nareva, "resume", federation], check=True)
        last_round_end = f"round {options.rounds}: (saved|refused)"
        await wait_for_log(nodes, logs / "national-0.log", last_round_end)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    return packets_by_site


def read_openings(federation: Path) -> list[float]:
    """Return the time at which the region opened each round."""
    log = (federation / "logs/north-replica-0.log").read_text()
    times = re.findall(r"^(\S+) .* round \d+: opened$", log, re.MULTILINE)
    return [datetime.fromisoformat(text).timestamp() for text in times]


def measure_round(packets: list[Packet]) -> dict[str, float]:
    """Return one site's times in ms, or nothing if it sent no payload."""
    transfers = [packet for packet in packets if packet.size >= MIN_TRANSFER_SIZE]
    upload = next((packet for packet in transfers if packet.is_from_site), None)
    if upload is None or upload == transfers[0]:
        return {}
    start_time = transfers[transfers.index(upload) - 1].time
    times = {"model and spec to upload": 1000 * (upload.time - start_time)}
    turnarounds = [
        1000 * (request.time - reply.time)
        for reply, request in pairwise(packets)
        if start_time < reply.time < upload.time and request.is_from_site and not reply.is_from_site
    ]
    if turnarounds:
        times["reply to next heartbeat"] = statistics.median(turnarounds)
    return times


def print_comparisons(packets_by_site: list[list[Packet]], openings: list[float]) -> None:
    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for index, packets in enumerate(packets_by_site):
        for number, (start, end) in enumerate(pairwise([*openings, time.time()]), start=1):
            case = (
                f"{RECORD_COUNTS[index]} records"
                if index < len(RECORD_COUNTS)
                else COMMAND_BEHAVIOURS[(number + index) % len(COMMAND_BEHAVIOURS)]
            )
            times = measure_round([packet for packet in packets if start <= packet.time < end])
            for measure, millis in times.items():
                samples[measure][case].append(millis)
    print("\nMedian ms (quartiles). An AUC of 0.5 tells nothing; 0 or 1 always tells the case.")
    for measure, cases in samples.items():
        for first, second in COMPARISONS:
            auc = statistics.mean(a < b for a in cases[first] for b in cases[second])
            print(
                f"{measure}: {first} {format_samples(cases[first])},"
                f" {second} {format_samples(cases[second])}, AUC {auc:.2f}"
            )


def format_samples(samples: list[float]) -> str:
    lower, median, upper = statistics.quantiles(samples)
    return f"{median:.1f} ({lower:.1f} to {upper:.1f}, n={len(samples)})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nareva", help="the bin/nareva of the build to measure")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="release-timing-") as directory:
        federation = create_federation(options, Path(directory))
        packets_by_site = asyncio.run(run_federation(options, federation))
        print_comparisons(packets_by_site, read_openings(federation))


if __name__ == "__main__":
    main()
