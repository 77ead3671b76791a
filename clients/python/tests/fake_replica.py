"""A read API on loopback, with real signatures."""

import hashlib
import itertools
import urllib.parse
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import safetensors.numpy
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from nareva._messages import MESSAGE_CLASSES

CHAIN_PAGE_SIZE = 3


def create_key(name: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(hashlib.sha256(name.encode()).digest())


def get_public_key(name: str) -> bytes:
    return create_key(name).public_key().public_bytes_raw()


def encode_message(message_name: str, **fields: object) -> bytes:
    return bytes(MESSAGE_CLASSES[message_name](**fields).SerializeToString())


def sign_rotation(previous_name: str, next_name: str) -> dict[str, bytes]:
    body = encode_message(
        "RootKeyRotation",
        previous_public_key=get_public_key(previous_name),
        next_public_key=get_public_key(next_name),
    )
    signature = create_key(previous_name).sign(b"nareva.root-key-rotation.v1\0" + body)
    return {"body": body, "signature": signature}


def create_blob_ref(content: bytes) -> dict[str, object]:
    return {"hash": hashlib.sha256(content).digest(), "size": len(content)}


class FakeReplica(ThreadingHTTPServer):
    """Key "b2" is the second key of national replica "b"."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.files: dict[str, bytes] = {}
        self.token: str | None = None
        self.before_response: Callable[[], None] = lambda: None
        self.publish_roster(1, ["a1", "b1", "c1"])

    def publish_roster(
        self,
        version: int,
        key_names: Sequence[str],
        root: str = "root",
        former_roots: Sequence[str] = (),
        signer_count: int = 5,
    ) -> None:
        rotations = [sign_rotation(*pair) for pair in itertools.pairwise([*former_roots, root])]
        members: list[dict[str, object]] = [
            {"id": name[0], "role": "NATIONAL", "signing_key": get_public_key(name)}
            for name in key_names
        ]
        holder_ids = [f"holder-{index}" for index in range(7)]
        members += [
            {"id": name, "role": "KEY_HOLDER", "signing_key": get_public_key(name)}
            for name in holder_ids
        ]
        members.append({"id": "r", "role": "REGION", "signing_key": get_public_key("r1")})
        body = encode_message(
            "RosterDocument",
            federation="test",
            version=version,
            members=members,
            root_key_rotations=rotations,
        )
        signature = create_key(root).sign(b"nareva.roster.v1\0" + body)
        self.files["roster"] = encode_message("Signed", body=body, signature=signature)
        vote = b"nareva.roster-certificate.v1\0" + hashlib.sha256(body).digest()
        self.files["roster/certificate"] = encode_message(
            "RosterCertificate",
            signatures={name: create_key(name).sign(vote) for name in holder_ids[:signer_count]},
        )
        self.roster_version = version

    def publish_versions(
        self,
        latest_number: int,
        fork_number: int | None = None,
        key_names: Sequence[str] = ("a1", "b1"),
        risk_calibration: str = "",
        approved_by_number: Mapping[int, int] | None = None,
        task_by_number: Mapping[int, str] | None = None,
        metadata: dict[str, str] | None = None,
    ) -> None:
        """The records from fork_number on differ from those of the default history."""
        records: list[bytes] = []
        version_counts: Counter[str] = Counter()
        for number in range(latest_number + 1):
            task = (task_by_number or {}).get(number, "")
            version = version_counts[task]
            version_counts[task] += 1
            weights = safetensors.numpy.save({"weight": np.full(2, number, np.float32)}, metadata)
            header = encode_message("Header", site_id="site", total_spent=number)
            regions = [{"region_id": "north", "headers": [{"body": header}]}]
            manifest = encode_message("Manifest", regions=regions)
            record = encode_message(
                "Version",
                format_version=2,
                federation="test",
                number=number,
                round=number,
                risk_calibration=risk_calibration,
                approved_version=(approved_by_number or {}).get(number, 0),
                site_count=9 if number == fork_number else 8,
                previous_hash=hashlib.sha256(records[0]).digest() if records else b"",
                weights=create_blob_ref(weights),
                manifest=create_blob_ref(manifest),
                task={"id": task, "version": version} if len(version_counts) > 1 else None,
            )
            records.insert(0, record)
            message = b"nareva.version.v2\0" + record
            signatures = [
                {"replica_id": name[0], "signature": create_key(name).sign(message)}
                for name in key_names
            ]
            signed = encode_message(
                "SignedVersion",
                record=record,
                signatures=signatures,
                roster_version=self.roster_version,
            )
            files = {
                "signed_record": signed,
                "record": record,
                "chain": encode_message("VersionChain", records=records[:CHAIN_PAGE_SIZE]),
                "weights": weights,
                "manifest": manifest,
            }
            prefix = f"tasks/{task}/models/" if task else ""
            self.files[f"{prefix}latest/signed_record"] = signed
            self.files |= {f"{prefix}{version}/{name}": file for name, file in files.items()}
            if task_by_number:
                self.files[f"records/{number}/chain"] = files["chain"]


class RequestHandler(BaseHTTPRequestHandler):
    server: FakeReplica

    def do_GET(self) -> None:
        path = urllib.parse.urlsplit(self.path).path
        content = self.server.files.get(path.removeprefix("/v1/").removeprefix("models/"))
        self.server.before_response()
        if self.server.token and self.headers["Authorization"] != f"Bearer {self.server.token}":
            self.send_error(401)
        elif content is None:
            self.send_error(404)
        else:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(content)
