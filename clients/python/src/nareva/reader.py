"""A client of the HTTP read API that checks hashes and never goes back to an older model."""

import hashlib
import http.client
import ipaddress
import json
import os
import ssl
import tempfile
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import safetensors.numpy

from nareva._seen import ConflictError, SeenVersions
from nareva.trainer import Weights

_MAX_DOCUMENT_SIZE = 64 << 20
_MAX_WEIGHTS_SIZE = 2 << 30
_MAX_VERSION_NUMBER = 10**18 - 1
_MAX_ERROR_SIZE = 500

_Result = TypeVar("_Result")


class ReadError(Exception):
    """No endpoint gave a valid answer. The message has each endpoint's failure."""


class VersionNotFoundError(ReadError):
    """The federation has not saved the requested version."""


class _InvalidAnswerError(Exception):
    """One endpoint's answer is malformed or has a wrong hash."""


@dataclass(frozen=True)
class Version:
    """A saved model version. Hashes are SHA-256 in hexadecimal."""

    number: int
    round: int
    """0 if no round produced the version."""
    origin: str
    """One of initial, round, supplied and republished."""
    site_count: int
    hash: str
    previous_hash: str
    weights_hash: str
    weights_size: int
    description: Mapping[str, Any] = field(compare=False, repr=False)
    """The API's whole JSON object, with the listed contributions."""


class ModelReader:
    """Reads versions from national or regional replicas. Thread-safe.

    Each read tries every endpoint once, starting with the last that worked. A wrong hash, or a
    latest version below the highest in state_file, counts as a failure of that endpoint.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        state_file: str | os.PathLike[str],
        *,
        token: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout: float = 30,
    ) -> None:
        """Create a reader.

        endpoints are base URLs, such as https://replica.example.org:7402. state_file is created if
        it does not exist; use one for each federation. timeout is the longest silence, in seconds.
        """
        urls = [endpoints] if isinstance(endpoints, str) else endpoints
        if not urls:
            raise ValueError("endpoints is empty")
        self._endpoints = [_validate_endpoint(url) for url in urls]
        self._token = None if token is None else _validate_token(token)
        self._timeout = timeout
        self._seen = SeenVersions(Path(state_file))
        # Plain HTTP goes to loopback only, so it is never proxied.
        proxies = {name: url for name, url in urllib.request.getproxies().items() if name != "http"}
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler(proxies), urllib.request.HTTPSHandler(context=ssl_context)
        )

    def get_highest_seen(self) -> int | None:
        """Return the highest version number that any reader of state_file has returned."""
        return self._seen.get_highest()

    def get_latest_version(self) -> Version:
        """Return the latest version, whose number is at least get_highest_seen()."""
        return self._read_from_any(self._fetch_latest)

    def get_version(self, number: int) -> Version:
        """Return the version with this number, which may be an old one."""
        if not 0 <= number <= _MAX_VERSION_NUMBER:
            raise ValueError(f"number must be 0 to {_MAX_VERSION_NUMBER}, not {number}")
        return self._read_from_any(lambda endpoint: self._fetch_version(endpoint, number))

    def load_weights(self, version: Version) -> Weights:
        """Download the weights of version, and return them as arrays by name."""
        return safetensors.numpy.load(self._download_weights(version))

    def save_weights(self, version: Version, path: str | os.PathLike[str]) -> None:
        """Download the safetensors file of version. path changes only if its hash is right."""
        content = self._download_weights(version)
        with tempfile.TemporaryDirectory(dir=Path(path).parent, prefix=".nareva-") as directory:
            temporary_path = Path(directory, "weights")
            with temporary_path.open("wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(path)

    def _download_weights(self, version: Version) -> bytes:
        def fetch_weights(endpoint: str) -> bytes:
            content = self._fetch_bytes(endpoint, f"{version.number}/weights", version.weights_size)
            _require_hash(content, version.weights_hash, "weights")
            return content

        return self._read_from_any(fetch_weights)

    def _fetch_latest(self, endpoint: str) -> Version:
        while True:
            highest = self._seen.get_highest()
            try:
                return self._fetch_version(endpoint, None)
            except ConflictError:
                # Another reader of state_file may have seen a newer version during the request.
                if self._seen.get_highest() == highest:
                    raise

    def _fetch_version(self, endpoint: str, number: int | None) -> Version:
        name = "latest" if number is None else str(number)
        version = _parse_version(self._fetch_bytes(endpoint, name, _MAX_DOCUMENT_SIZE))
        if number not in (None, version.number):
            raise _InvalidAnswerError(f"received version {version.number}, expected {number}")
        record = self._fetch_bytes(endpoint, f"{version.number}/record", _MAX_DOCUMENT_SIZE)
        _require_hash(record, version.hash, "record")
        self._seen.record_version(
            version.number, version.hash, version.previous_hash, is_latest=number is None
        )
        return version

    def _fetch_bytes(self, endpoint: str, path: str, max_size: int) -> bytes:
        request = urllib.request.Request(f"{endpoint}/v1/models/{path}")
        if self._token is not None:
            request.add_unredirected_header("Authorization", f"Bearer {self._token}")
        with self._opener.open(request, timeout=self._timeout) as response:
            content: bytes = response.read(max_size + 1)
        if len(content) > max_size:
            raise _InvalidAnswerError(f"{path} exceeds {max_size} bytes")
        return content

    def _read_from_any(self, read: Callable[[str], _Result]) -> _Result:
        endpoints = self._endpoints
        failures: list[str] = []
        error_type = ReadError
        for index, endpoint in enumerate(endpoints):
            try:
                result = read(endpoint)
            except urllib.error.HTTPError as error:
                failures.append(f"{endpoint}: HTTP {error.code} {_read_error_body(error)}")
                if error.code == http.HTTPStatus.NOT_FOUND:
                    error_type = VersionNotFoundError
            except (
                OSError,
                http.client.HTTPException,
                ConflictError,
                _InvalidAnswerError,
            ) as error:
                failures.append(f"{endpoint}: {error}")
            else:
                self._endpoints = endpoints[index:] + endpoints[:index]
                return result
        raise error_type("; ".join(failures))


def _validate_endpoint(url: str) -> str:
    parts = urllib.parse.urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError(f"endpoint {url!r} must start with https:// or http://")
    if parts.scheme == "http" and not _is_loopback(parts.hostname):
        raise ValueError(f"endpoint {url!r} is not on loopback, so it needs https://")
    # `nareva up` prints the URL of the latest version.
    return url.rstrip("/").removesuffix("/latest").removesuffix("/v1/models")


def _validate_token(token: str) -> str:
    """Strip what a text file adds. http.client would quote an invalid token in its error."""
    stripped = token.removeprefix("\ufeff").strip()
    if not (stripped and stripped.isascii() and stripped.isprintable()):
        raise ValueError("token must be one line of printable ASCII")
    return stripped


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_version(content: bytes) -> Version:
    try:
        description = json.loads(content)
        weights = description["artifacts"]["weights"]
        version = Version(
            number=int(description["version"]),
            round=int(description["round"]),
            origin=str(description["origin"]),
            site_count=int(description["site_count"]),
            hash=str(description["hash"]),
            previous_hash=str(description["previous_hash"]),
            weights_hash=str(weights["sha256"]),
            weights_size=int(weights["size"]),
            description=description,
        )
    except (ValueError, KeyError, TypeError, OverflowError, RecursionError) as error:
        raise _InvalidAnswerError(f"the answer is not a version: {error!r}") from error
    if not (
        0 <= version.number <= _MAX_VERSION_NUMBER and 0 < version.weights_size <= _MAX_WEIGHTS_SIZE
    ):
        raise _InvalidAnswerError("the version's number or size is out of range")
    return version


def _require_hash(content: bytes, expected_hash: str, name: str) -> None:
    if hashlib.sha256(content).hexdigest() != expected_hash:
        raise _InvalidAnswerError(f"the {name} file does not have SHA-256 {expected_hash}")


def _read_error_body(error: urllib.error.HTTPError) -> str:
    try:
        with error:
            return error.read(_MAX_ERROR_SIZE).decode(errors="replace")
    except (OSError, http.client.HTTPException):
        return ""
