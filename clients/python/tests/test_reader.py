import hashlib
import json
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import nareva


class FakeReplica(ThreadingHTTPServer):
    """Serves the files of the read API on loopback."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.files: dict[str, bytes] = {}
        self.token: str | None = None
        self.before_response: Callable[[], None] = lambda: None

    def publish_versions(self, latest_number: int, federation: str = "test") -> None:
        previous_hash = ""
        for number in range(latest_number + 1):
            record = f"{federation} {number}".encode()
            weights = safetensors.numpy.save({"weight": np.full(2, number, np.float32)})
            version_hash = hashlib.sha256(record).hexdigest()
            description = {
                "version": number,
                "round": number,
                "origin": "round",
                "site_count": 8,
                "hash": version_hash,
                "previous_hash": previous_hash,
                "artifacts": {
                    "weights": {"sha256": hashlib.sha256(weights).hexdigest(), "size": len(weights)}
                },
            }
            self.files["latest"] = self.files[str(number)] = json.dumps(description).encode()
            self.files[f"{number}/record"] = record
            self.files[f"{number}/weights"] = weights
            previous_hash = version_hash


class RequestHandler(BaseHTTPRequestHandler):
    server: FakeReplica

    def do_GET(self) -> None:
        content = self.server.files.get(self.path.removeprefix("/v1/models/"))
        self.server.before_response()
        if self.server.token and self.headers["Authorization"] != f"Bearer {self.server.token}":
            self.send_error(401)
        elif content is None:
            self.send_error(404)
        else:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(content)


def serve_replica() -> Iterator[FakeReplica]:
    with FakeReplica() as server:
        server.publish_versions(2)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


replica = pytest.fixture(serve_replica, name="replica")
other_replica = pytest.fixture(serve_replica, name="other_replica")


@pytest.fixture
def state_file(tmp_path: Path) -> Path:
    return tmp_path / "state" / "seen.db"


def test_reads_weights_and_old_versions(replica: FakeReplica, state_file: Path) -> None:
    reader = nareva.ModelReader(replica.url + "/v1/models/latest", state_file)
    assert reader.get_highest_seen() is None
    assert reader.load_weights(reader.get_latest_version())["weight"].tolist() == [2, 2]
    reader.save_weights(reader.get_version(1), state_file.with_name("model"))
    assert state_file.with_name("model").read_bytes() == replica.files["1/weights"]
    assert reader.get_highest_seen() == 2
    with pytest.raises(nareva.VersionNotFoundError):
        reader.get_version(3)


def test_refuses_an_older_latest_version_after_a_restart(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path
) -> None:
    replica.publish_versions(3)
    nareva.ModelReader(replica.url, state_file).get_latest_version()
    with pytest.raises(nareva.ReadError, match="latest version is 2, but 3 was already seen"):
        nareva.ModelReader(other_replica.url, state_file).get_latest_version()
    reader = nareva.ModelReader([other_replica.url, replica.url], state_file)
    assert reader.get_latest_version().number == 3


def test_asks_again_if_another_reader_advanced_during_the_request(
    replica: FakeReplica, state_file: Path
) -> None:
    def advance_other_reader() -> None:
        replica.before_response = lambda: None
        replica.publish_versions(3)
        nareva.ModelReader(replica.url, state_file).get_latest_version()

    replica.before_response = advance_other_reader
    assert nareva.ModelReader(replica.url, state_file).get_latest_version().number == 3


@pytest.mark.parametrize("latest_number", [2, 3])
def test_refuses_another_history(
    replica: FakeReplica, state_file: Path, latest_number: int
) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    reader.get_latest_version()
    replica.publish_versions(latest_number, federation="other")
    with pytest.raises(nareva.ReadError, match="version 2 had another hash"):
        reader.get_latest_version()
    assert reader.get_highest_seen() == 2


@pytest.mark.parametrize(
    "corrupt", [lambda data: data[:-1], lambda data: data[:-1] + b"x", lambda data: data + b"x"]
)
def test_corrupt_weights_leave_the_file_unchanged(
    replica: FakeReplica,
    other_replica: FakeReplica,
    state_file: Path,
    corrupt: Callable[[bytes], bytes],
) -> None:
    replica.files["2/weights"] = corrupt(replica.files["2/weights"])
    path = state_file.parent.with_name("model")
    path.write_bytes(b"previous")
    reader = nareva.ModelReader(replica.url, state_file)
    version = reader.get_latest_version()
    with pytest.raises(nareva.ReadError, match="weights"):
        reader.save_weights(version, path)
    assert path.read_bytes() == b"previous"
    nareva.ModelReader([replica.url, other_replica.url], state_file).save_weights(version, path)
    assert path.read_bytes() == other_replica.files["2/weights"]


@pytest.mark.parametrize(
    ("name", "content"), [("latest", b"<html>"), ("latest", b"[]"), ("2/record", b"other")]
)
def test_remembers_no_invalid_answer(
    replica: FakeReplica, state_file: Path, name: str, content: bytes
) -> None:
    replica.files[name] = content
    reader = nareva.ModelReader(replica.url, state_file)
    with pytest.raises(nareva.ReadError):
        reader.get_latest_version()
    assert reader.get_highest_seen() is None


def test_sends_the_token(replica: FakeReplica, state_file: Path) -> None:
    replica.token = "token"
    with pytest.raises(nareva.ReadError, match="HTTP 401"):
        nareva.ModelReader(replica.url, state_file).get_latest_version()
    assert nareva.ModelReader(replica.url, state_file, token="token").get_version(0).number == 0


@pytest.mark.parametrize("url", ["http://replica.invalid", "replica.invalid:7402"])
def test_constructor_refuses_an_endpoint_without_tls(url: str, state_file: Path) -> None:
    with pytest.raises(ValueError, match="https://"):
        nareva.ModelReader(url, state_file)


def test_refuses_a_predecessor_from_another_history(replica: FakeReplica, state_file: Path) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    reader.get_version(2)
    replica.publish_versions(2, federation="other")
    with pytest.raises(nareva.ReadError, match="version 1 had another hash"):
        reader.get_version(1)


def test_accepts_a_token_from_a_file_and_never_quotes_one(
    replica: FakeReplica, state_file: Path
) -> None:
    replica.token = "secret"
    reader = nareva.ModelReader(replica.url, state_file, token="\ufeffsecret\r\n")
    assert reader.get_version(0).number == 0
    with pytest.raises(ValueError, match="one line") as failure:
        nareva.ModelReader(replica.url, state_file, token="secret\nsecret")
    assert "secret" not in str(failure.value)
