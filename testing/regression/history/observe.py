"""Records the responses of the read API, the sites' ledgers, the replicas' files and the logs."""

import array
import datetime
import hashlib
import json
import os
import random
import re
import shutil
import sqlite3
import struct
import sys
import tempfile
import threading
import time
import traceback
from contextlib import closing, suppress

from signatures import parse_message
from task_checks import list_withheld_files

from cluster import ROUND_WINDOW

RECORD_FILE_FIELDS = {
    "weights": 6,
    "optimizer_state": 7,
    "aggregate": 8,
    "key_sum": 9,
    "manifest": 10,
    "approvals": 11,
    "roster": 17,
    "packed_aggregate": 21,
}
LOG_PATTERN = re.compile(
    r"^(\S+)Z \w+ (\S+) - (?:round (\d+): )?(opened|spec has|refused|declined|sealed|saved version|left out|spend recorded"
    r"|release delivered|summary delivered|training paused|approved manifest|key issued|barred|suspended|leader in"
    r"|added the summaries)(.*)",
    re.MULTILINE,
)


def compute_hash(content):
    return hashlib.sha256(content).hexdigest()


def parse_tensor(content, type_code):
    return array.array(type_code, content[8 + struct.unpack_from("<Q", content)[0] :])


def parse_record_files(record):
    """Returns the name in payloads/ of each file of a serialized record."""
    fields = parse_message(record)
    blobs = {name: parse_message(fields[number][0]) for name, number in RECORD_FILE_FIELDS.items() if fields[number]}
    return {name: f"{blob[1][0].hex()}-{blob[2][0]}" for name, blob in blobs.items()}


def parse_task_id(signed_header):
    return b"".join(parse_message(b"".join(parse_message(signed_header)[1]))[600]).decode() or "main"


def describe_payload(content, dimensions):
    """Returns the sites in a payload's trailer and its fraction of mid-range values (0.5 if masked), or None."""
    # Index `dimension` is the failure coordinate.
    for block_count in sorted({-(-(dimension + extra) // 2048) for dimension in dimensions for extra in (0, 1)}):
        for width in range(4, 32):
            trailer = content[block_count * 256 * width :]
            if re.match(rb"\n[\x80-\xff]+[\x00-\x7f]\n\x08[a-z]-site-\d\x12", trailer):
                words = struct.unpack_from(f"<{64 * width}I", content)
                streams = [sum(word << 32 * index for index, word in enumerate(words[lane::16])) for lane in range(16)]
                values = [bits >> width * index & (1 << width) - 1 for bits in streams for index in range(128)]
                maximum = max(values)
                sites = [site.decode() for site in re.findall(rb"\n\x08([a-z]-site-\d)\x12", trailer)]
                return sites, sum(maximum / 4 < value < 3 * maximum / 4 for value in values) / len(values)
    return None


class Observer:
    def __init__(self, cluster):
        self.cluster, self.is_stopped = cluster, False
        self.latest_number, self.latest_round = 0, {"version": 0, "site_count": 0, "round": 0}
        self.versions, self.record_files, self.unresolved_doubts = {}, {}, {}
        self.seen_weights, self.seen_rows, self.seen_files, self.fetched_files = (
            set(),
            set(),
            set(),
            set(),
        )
        self.lost_numbers, self.paid_payloads, self.lock, self.threads = (
            set(),
            set(),
            threading.Lock(),
            [],
        )
        self.dimensions = {cluster.dimension}
        self.path_prefix = "/v1/records" if cluster.has_tasks else "/v1/models"
        self.client_package = None
        cluster.on_stop = self.read_ledgers

    def start(self):
        jobs = [(0.15, self.send_random_read, node) for node in self.cluster.replicas + self.cluster.groups["national"]]
        jobs += [(0.15 if group == "national" else 0.04, self.scan_payloads, group) for group in self.cluster.groups]
        jobs += [(0.3, self.fetch_history), (1, self.poll_nodes)]
        with suppress(ImportError):  # The product's Python reader needs numpy, safetensors and cryptography.
            sys.path.append(str(self.cluster.product / "clients" / "python" / "src"))
            import nareva

            self.client_package = nareva
            jobs += [(0.7, self.read_with_python_client, nareva)] * 2 * (not self.cluster.has_tasks)
        for job in jobs:
            self.start_job(*job)

    def start_job(self, interval, function, *arguments):
        def run_job():
            while not self.is_stopped:
                try:
                    function(*arguments)
                except Exception:
                    self.cluster.record("problem", rule="harness_error", detail=traceback.format_exc())
                    time.sleep(5)
                time.sleep(interval)

        self.threads.append(threading.Thread(target=run_job, daemon=True))
        self.threads[-1].start()

    def stop(self):
        self.is_stopped = True
        for thread in self.threads:
            thread.join(20)

    def read_with_python_client(self, nareva):
        endpoints = [f"http://127.0.0.1:{node.http_port}" for node in random.sample(self.cluster.replicas, 3)]
        start, number, version_hash, error = self.cluster.get_time(), None, None, None
        try:
            reader = nareva.ModelReader(
                endpoints,
                self.cluster.work / "reader.db",
                root_public_key=self.cluster.root_key,
                token=self.cluster.token,
                timeout=5,
            )
            version = reader.get_latest_version()
            number, version_hash = version.number, version.description["hash"]
        except nareva.ReadError as cause:
            error = repr(cause)[:600]
        self.cluster.record("client_read", start=start, version=number, hash=version_hash, error=error)

    def read_version(self, node, selector):
        start = self.cluster.get_time()
        status, body, _ = self.cluster.send_read(node, f"{self.path_prefix}/{selector}", 20)
        version = json.loads(body) if status == 200 else {}
        if version:  # In the history, "version" is the number in the chain of all tasks.
            version.setdefault("task", "main")
            version["task_version"], version["version"] = version["version"], version.get("record", version["version"])
        self.cluster.record(
            "read",
            start=start,
            node=node.name,
            selector=selector,
            status=status,
            version=version.get("version"),
            hash=version.get("hash"),
            has_manifest="contributions" in version,
            body=compute_hash(body)[:16] if version else body[:200].decode("latin-1"),
        )
        self.lost_numbers.update(version.get("lost_versions", ()))
        with self.lock:
            is_new = bool(version) and self.versions.setdefault(version["hash"], version) is version
            if is_new:
                self.latest_number = max(self.latest_number, version["version"])
                self.latest_round = max(self.latest_round, version, key=lambda candidate: candidate["round"])
        if is_new:
            self.record_version(version)
        return version

    def record_version(self, version):
        """Records a newly served version with the replicas whose disks have it at this time."""
        stored = (
            ("key_sum", "manifest", "approvals") if version["origin"] == "round" else ("weights", "optimizer_state")
        )
        names = ["{sha256}-{size}".format(**version["artifacts"][name]) for name in stored]
        pattern = b"\x2a\x20" + bytes.fromhex(version["previous_hash"]) + b"\x32"  # Fields 5 and 6 of a record.
        listings = {}
        for node in self.cluster.replicas:
            with suppress(OSError):
                listings[node.name] = set(os.listdir(node.data / "payloads"))
        holders = [node.name for node in self.cluster.groups["national"] if node.count_in_raft_log(pattern)]
        holders += [node.name for node in self.cluster.key_holders if node.has_in_checkpoint(pattern)]
        event = self.cluster.record(
            "version",
            record_holders=holders,
            **version,
            file_holders=[name for name, listing in listings.items() if listing >= set(names)],
        )
        for node in self.cluster.groups["national"] if version["origin"] == "round" else ():
            status, record, _ = self.cluster.send_read(node, f"{self.path_prefix}/{version['version']}/record", 1)
            if status == 200 and compute_hash(record) == version["hash"]:  # Only the record names the packed aggregate.
                packed_aggregate = parse_record_files(record)["packed_aggregate"]
                event["file_holders"] = [name for name in event["file_holders"] if packed_aggregate in listings[name]]
                break

    def read_file(self, node, selector, name, timeout=20):
        start = self.cluster.get_time()
        status, body, headers = self.cluster.send_read(node, f"{self.path_prefix}/{selector}/{name}", timeout)
        digest, fields = compute_hash(body), {}
        if status == 200 and name == "signed_record":
            digest = compute_hash(parse_message(body)[1][0])
        elif status == 200 and name.startswith("chain"):
            fields["chain"] = [compute_hash(record) for record in parse_message(body)[1]]
        elif status != 200:
            fields["body"] = body[:200].decode("latin-1")
        self.cluster.record(
            "file",
            start=start,
            node=node.name,
            selector=selector,
            name=name,
            status=status,
            sha=digest,
            etag=headers.get("ETag"),
            **fields,
        )
        if status == 200 and selector != "latest" and (selector, name) not in self.fetched_files:
            self.fetched_files.add((selector, name))
            self.record_content(selector, name, body, digest)
        elif status == 403 and (selector, name) in list_withheld_files(list(self.versions.values())):
            self.fetched_files.add((selector, name))
        return status, body

    def record_content(self, number, name, body, digest):
        if name == "weights" and digest not in self.seen_weights:
            self.seen_weights.add(digest)
            values = parse_tensor(body, "f")[: self.cluster.slot_count * ROUND_WINDOW]
            self.cluster.record("weights", sha=digest, values=[round(value, 2) for value in values])
        elif name == "signed_record":
            self.record_files[number] = parse_record_files(parse_message(body)[1][0])
            self.cluster.record("signed_record", version=number, content=body.hex(), files=self.record_files[number])
        elif name == "aggregate":
            values = parse_tensor(body, "i")
            self.cluster.record(
                "failure_coordinate",
                version=number,
                value=sum(values[self.cluster.dimension :][:1]),
            )
        elif name == "manifest":
            manifest = parse_message(body)
            spec = parse_message(manifest[1][0])
            headers = [
                parse_message(parse_message(signed)[1][0])
                for region in manifest[2]
                for signed in parse_message(region)[2]
            ]
            self.cluster.record(
                "manifest",
                version=number,
                sha=digest,
                round=spec[4][0],
                roster_hash=spec[3][0].hex(),
                model_hash=spec[5][0].hex(),
                checked_in=spec[7][0],
                floor=spec[8][0],
                key_count=len(spec[11]),
                header_rounds=sorted({header[3][0] for header in headers}),
                payloads=[parse_message(header[4][0])[1][0].hex() for header in headers],
            )

    def read_conditionally(self, node, number):
        """Compares Range, If-Range, If-None-Match, If-Match and HEAD responses with a complete download."""
        status, body = self.read_file(node, number, "weights")
        if status != 200:
            return
        etag, first = f'"{compute_hash(body)}"', random.randrange(len(body))
        for selector, method, headers, expected in (
            (
                number,
                "GET",
                {"Range": f"bytes={first}-{first + 99}"},
                (206, body[first : first + 100]),
            ),
            (number, "GET", {"If-None-Match": etag}, (304, b"")),
            (number, "GET", {"If-Match": '"00"'}, (412, None)),
            (number, "HEAD", {}, (200, b"")),
            ("latest", "GET", {"Range": f"bytes={first}-", "If-Range": etag}, (206, body[first:])),
            ("latest", "GET", {"Range": f"bytes={first}-"}, (200, body)),
        ):
            start = self.cluster.get_time()
            status, content, response_headers = self.cluster.send_read(
                node, f"{self.path_prefix}/{selector}/weights", 20, method, headers
            )
            if selector == "latest" and response_headers.get("ETag") != etag:
                is_expected = status == 200 and response_headers.get("ETag") == f'"{compute_hash(content)}"'
            else:
                is_expected = status == expected[0] and expected[1] in (None, content)
            self.cluster.record(
                "conditional_read",
                start=start,
                name="weights",
                body=content[:200].decode("latin-1") if status >= 400 else "",
                node=node.name,
                selector=selector,
                request=f"{method} {headers}",
                status=status,
                is_expected=is_expected,
            )

    def send_random_read(self, node):
        recent = max(0, self.latest_number + 1 - int(random.expovariate(0.3)))
        number, draw = (
            random.choice([recent, recent, random.randint(0, self.latest_number)]),
            random.random(),
        )
        # Reads of the latest version refresh a region's knowledge of the national leader, so some intervals have none.
        if node.group != "national" and random.Random(f"{node.name} {self.cluster.get_time() // 60}").random() < 0.4:
            self.read_file(
                node,
                max(0, self.latest_number - random.randint(2, 4)),
                random.choice(["aggregate", "optimizer_state"]),
            )
        elif draw < 0.55:
            self.read_version(node, "latest")
        elif draw < 0.6:
            self.read_version(node, random.choice(["approval", "approved"]))
        elif draw < 0.68:
            self.read_file(node, "latest", random.choice(["weights", "record", "signed_record"]))
        elif draw < 0.8:
            self.read_version(node, number)
        elif draw < 0.98:
            self.read_file(
                node,
                number,
                random.choice(
                    [
                        *RECORD_FILE_FIELDS,
                        "record",
                        "signed_record",
                        f"chain?first={max(0, number - 3)}",
                    ]
                ),
            )
        else:
            self.read_conditionally(node, number)

    def fetch_history(self):
        for version in list(self.versions.values()):
            number, national = version["version"], self.cluster.groups["national"]
            names = (
                set()
                if number in self.lost_numbers
                else {"weights", "aggregate", "manifest"} & set(version["artifacts"])
            )
            for name in names | {"signed_record"}:
                if (number, name) not in self.fetched_files:
                    self.read_file(random.choice(national), number, name, 2)
            if number and version["previous_hash"] not in self.versions:
                self.read_version(random.choice(national), number - 1)

    def list_missing_files(self, node, last_number):
        """Returns the stored files of versions up to last_number that a national replica's disk lacks or has damaged."""
        missing = []
        task_versions = {version["version"]: version["task_version"] for version in list(self.versions.values())}
        for number, files in sorted(self.record_files.items()):
            task_versions.setdefault(number, number)
            derived = (
                ("weights", "aggregate") + (("optimizer_state",) if task_versions[number] % 32 else ())
                if "manifest" in files
                else ()
            )
            for name, file in files.items() if number <= last_number and number not in self.lost_numbers else ():
                path = node.data / "payloads" / file
                if (
                    name not in derived
                    and file not in self.cluster.damaged_files
                    and not (path.exists() and compute_hash(path.read_bytes()) == file[:64])
                ):
                    missing.append([number, name])
        return missing

    def poll_nodes(self):
        for node in list(self.cluster.nodes.values()):
            self.read_ledgers(node)
            with node.disk_lock:
                if node.process and node.process.poll() is not None:
                    last_lines = node.log.read_text(errors="replace").splitlines()[-2:]
                    self.cluster.record(
                        "problem",
                        rule="process_exited",
                        detail=f"{node.name} status {node.process.returncode}: {last_lines}"[:700],
                    )
                    node.process = None
                    node.start()  # As systemd would.

    def read_ledgers(self, node):
        """A stopped site's ledger is read from a copy, so that SQLite recovers nothing in the original."""
        with node.disk_lock:
            for directory in node.directories if node.command == "site" else ():
                if node.process:
                    self.read_ledger(directory.name, directory / "data")
                    continue
                with (
                    tempfile.TemporaryDirectory(dir=self.cluster.work) as copy,
                    suppress(FileNotFoundError),
                ):
                    for file in (directory / "data").glob("ledger.db*"):
                        shutil.copy(file, copy)
                    self.read_ledger(directory.name, copy)

    def read_ledger(self, site, data):
        try:
            with closing(sqlite3.connect(f"file:{data}/ledger.db?mode=ro", uri=True, timeout=0.2)) as database:
                rows = database.execute(
                    "SELECT id, round, origin, cost, total_spent, payload_sha256, receipt IS NOT NULL,"
                    " training, recorded_at, header FROM releases ORDER BY id DESC LIMIT 40"
                ).fetchall()
                doubts = database.execute(
                    "SELECT id, first_round, last_round, max_total, resolution FROM doubts ORDER BY id"
                ).fetchall()
        except sqlite3.Error:
            return False
        rows = [(*row[:-1], parse_task_id(row[-1])) for row in rows]
        self.unresolved_doubts[site] = doubts[-1] if doubts and not doubts[-1][4] else None
        for kind, keys, table in (
            (
                "ledger",
                ("id", "round", "origin", "cost", "total", "payload", "receipt", "training", "recorded_at", "task"),
                rows[::-1],
            ),
            ("doubt", ("id", "first_round", "last_round", "max_total", "resolution"), doubts),
        ):
            for row in table:
                if (site, row) not in self.seen_rows:
                    self.seen_rows.add((site, row))
                    self.cluster.record(kind, site=site, **dict(zip(keys, row, strict=False)))
        self.paid_payloads.update(row[5] for row in rows)
        return True

    def is_paid(self, site, payload):
        """Returns whether the site's ledger has the payload, or None if it cannot be read now."""
        node = next(
            node for node in self.cluster.site_nodes if site in [directory.name for directory in node.directories]
        )
        with node.disk_lock:
            is_readable = not node.process or self.read_ledger(site, self.cluster.root / "nodes" / site / "data")
        return payload in self.paid_payloads or (False if is_readable else None)

    def scan_payloads(self, group):
        for node in self.cluster.groups[group]:
            with suppress(FileNotFoundError):
                for name in os.listdir(node.data / "payloads"):
                    if (group, name) in self.seen_files:
                        continue
                    content = (node.data / "payloads" / name).read_bytes()
                    self.seen_files.add((group, name))
                    description = compute_hash(content) == name[:64] and describe_payload(content, set(self.dimensions))
                    if not description:
                        continue
                    sites, spread = description
                    header_holders = None
                    if len(sites) == 1 and random.random() < 0.1:
                        header_holders = [
                            replica.name
                            for replica in self.cluster.groups["national"] + self.cluster.groups[group]
                            if replica.count_in_raft_log(bytes.fromhex(name[:64]))
                        ]
                    self.cluster.record(
                        "payload",
                        group=group,
                        sha=name[:64],
                        sites=sites,
                        spread=spread,
                        header_holders=header_holders,
                        is_paid=self.is_paid(sites[0], name[:64]) if len(sites) == 1 else None,
                    )

    def read_logs(self):
        for node in self.cluster.nodes.values():
            for timestamp, name, round_number, step, detail in LOG_PATTERN.findall(
                node.log.read_text(errors="replace") if node.log.exists() else ""
            ):
                wall_time = datetime.datetime.fromisoformat(timestamp + "+00:00").timestamp()
                self.cluster.record(
                    "log",
                    t=round(wall_time - self.cluster.start_wall_time, 3),
                    node=name,
                    step=step,
                    round=int(round_number or 0),
                    detail=detail.lstrip(": ")[:160],
                )
