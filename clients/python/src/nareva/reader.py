"""A client of the HTTP read API that verifies signatures, hashes and the order of versions."""

import contextlib
import hashlib
import http.client
import ipaddress
import json
import os
import re
import ssl
import tempfile
import urllib.error
import urllib.parse
import urllib.request
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from nareva._description import FIRST_TASK, compute_hash, describe_manifest, describe_record
from nareva._files import open_replacement
from nareva._messages import InvalidAnswerError, parse_message
from nareva._progress import show_progress
from nareva._seen import ConflictError, SeenVersions
from nareva._signatures import Roster, verify_certificate, verify_record, verify_roster
from nareva._tensors import read_metadata, read_weights
from nareva.trainer import Weights

_MAX_DOCUMENT_SIZE = 64 << 20
_CHUNK_SIZE = 1 << 20
_MAX_VERSION_NUMBER = 10**18 - 1
_MAX_ERROR_SIZE = 500
_ROOT_KEY_VARIABLE = "NAREVA_ROOT_PUBLIC_KEY"

_Result = TypeVar("_Result")


class ReadError(Exception):
    """No endpoint gave a valid answer. The message has each endpoint's failure."""


class VersionNotFoundError(ReadError):
    """The federation has not saved the requested version, or lost its files in a restore."""


class ForkError(ReadError):
    """A national majority signed a history that contradicts the one in state_file."""


@dataclass(frozen=True)
class Version:
    """A model version, from its signed record. Hashes are SHA-256 in hexadecimal."""

    number: int
    round: int
    """0 if no round produced the version."""
    origin: str
    """One of initial, round, supplied, republished and restored."""
    site_count: int
    hash: str
    previous_hash: str
    weights_hash: str
    weights_size: int
    description: Mapping[str, Any] = field(compare=False, repr=False)
    """The API's JSON object, built from the signed record and its manifest."""
    risk_calibration: str | None = None
    """Set for the built-in model. No value means that its calibration was measured."""
    task: str = FIRST_TASK
    """The task that gives the version its number."""

    @property
    def record_number(self) -> int:
        """The position in the hash chain, which has the versions of all tasks."""
        return int(self.description.get("record", self.number))


class ModelReader:
    """Reads versions from national or regional replicas. Thread-safe.

    Each read tries every endpoint once, starting with the last that worked. A wrong signature or
    hash, or a version that contradicts state_file, counts as a failure of that endpoint.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        state_file: str | os.PathLike[str],
        *,
        task: str = FIRST_TASK,
        root_public_key: str | None = None,
        token: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout: float = 30,
    ) -> None:
        """Create a reader of one task's versions.

        endpoints are base URLs, such as https://replica.example.org:7402. state_file is created if
        it does not exist; use one for each federation and task. timeout is the longest silence, in
        seconds. root_public_key is that of any node.toml; its default is $NAREVA_ROOT_PUBLIC_KEY.
        """
        urls = [endpoints] if isinstance(endpoints, str) else endpoints
        if not urls:
            raise ValueError("endpoints is empty")
        self._endpoints = [_validate_endpoint(url) for url in urls]
        self._token = None if token is None else _validate_token(token)
        self._timeout = timeout
        self._root_public_key = _parse_root_key(root_public_key)
        if not re.fullmatch("[a-z0-9][a-z0-9_-]{0,31}", task):
            raise ValueError(f"task must be 1 to 32 lower-case letters, digits, - or _: {task!r}")
        self._task = task
        self._models_path = "models" if task == FIRST_TASK else f"tasks/{task}/models"
        self._seen = SeenVersions(Path(state_file), task)
        self._certified_version = 1  # The first roster needs no certificate.
        try:
            self._load_roster()
        except InvalidAnswerError as error:
            raise ValueError(f"{state_file} belongs to another root_public_key") from error
        # Plain HTTP goes to loopback only, so it is never proxied.
        proxies = {name: url for name, url in urllib.request.getproxies().items() if name != "http"}
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler(proxies), urllib.request.HTTPSHandler(context=ssl_context)
        )

    def get_highest_seen(self) -> int | None:
        """Return the highest version number that any reader of state_file has returned."""
        return self._seen.get_highest_version()

    def get_latest_version(self) -> Version:
        """Return the latest version, whose number is at least get_highest_seen()."""
        return self._read_from_any(self._fetch_latest)

    def get_version(self, number: int) -> Version:
        """Return the version with this number, which may be an old one."""
        if not 0 <= number <= _MAX_VERSION_NUMBER:
            raise ValueError(f"number must be 0 to {_MAX_VERSION_NUMBER}, not {number}")
        return self._read_from_any(lambda endpoint: self._fetch_version(endpoint, number))

    def get_approved_version(self) -> Version:
        """Return the version that an operator has approved for clinical use.

        Its number can decrease, but no approval is older than one that was returned before.
        """
        return self._read_from_any(self._fetch_approved)

    def load_weights(self, version: Version) -> Weights:
        """Download the weights of version, and return them as arrays by name."""
        with tempfile.TemporaryDirectory(prefix="nareva-") as directory:
            path = Path(directory, "model.safetensors")
            with path.open("wb") as file:
                self._download_weights(version, file)
            weights, _ = read_weights(path)
        return weights

    def load_result(self) -> dict[str, Any]:
        """Return the result of this reader's task, which is a query or an evaluation."""
        version = self.get_latest_version()
        if version.number == 0:
            raise VersionNotFoundError(f"task {self._task} has no result")
        if version.number > 1:
            # Version 1 has the result. A national recovery can add a copy of version 0.
            version = self.get_version(1)
        with tempfile.TemporaryDirectory(prefix="nareva-") as directory:
            path = Path(directory, "result.safetensors")
            with path.open("wb") as file:
                self._read_from_any(lambda endpoint: self._fetch_weights(endpoint, version, file))
            text = read_metadata(path).get("nareva.result")
        if text is None:
            raise VersionNotFoundError(f"task {self._task} has no result")
        result: dict[str, Any] = json.loads(text)
        return result

    def save_weights(self, version: Version, path: str | os.PathLike[str]) -> None:
        """Download the safetensors file of version. path changes only if its hash is right."""
        with open_replacement(path) as file:
            self._download_weights(version, file)

    def _download_weights(self, version: Version, file: BinaryIO) -> None:
        if version.risk_calibration:
            warnings.warn(
                f"version {version.number} has risk_calibration '{version.risk_calibration}': "
                "training does not ensure calibration, and its predicted risks may be far from "
                "your patients' rates; see 'nareva model evaluate' and 'nareva model recalibrate'",
                stacklevel=3,
            )
        self._read_from_any(lambda endpoint: self._fetch_weights(endpoint, version, file))

    def _fetch_weights(self, endpoint: str, version: Version, file: BinaryIO) -> None:
        path = f"{self._models_path}/{version.number}/weights"
        size = version.weights_size
        digest = hashlib.sha256()
        file.seek(0)
        file.truncate()
        try:
            with self._open_path(endpoint, path) as response, show_progress(size) as update:
                while chunk := response.read(_CHUNK_SIZE):
                    if file.tell() + len(chunk) > size:
                        raise InvalidAnswerError(f"{path} exceeds {size} bytes")
                    digest.update(chunk)
                    file.write(chunk)
                    update(file.tell())
        except urllib.error.HTTPError as error:
            if error.code == http.HTTPStatus.NOT_FOUND:
                # The file is lost only if this endpoint has the version's record.
                with _require_version(version.number):
                    self._fetch_bytes(endpoint, f"{self._models_path}/{version.number}/record")
            raise
        if digest.hexdigest() != version.weights_hash:
            raise InvalidAnswerError(f"{path} does not have SHA-256 {version.weights_hash}")

    def _fetch_latest(self, endpoint: str) -> Version:
        while True:
            highest = self._seen.get_highest()
            version = self._fetch_signed(endpoint, "latest")
            if highest is not None and version.record_number < highest:
                number, seen_hash = self._seen.find_neighbor(version.record_number) or (highest, "")
                if number == version.record_number and seen_hash != version.hash:
                    raise ConflictError(f"version {version.number} had another hash before")
                raise InvalidAnswerError(
                    f"the latest version is {version.number}, "
                    f"but {self.get_highest_seen()} was already seen"
                )
            if self._try_record_version(endpoint, version, is_latest=True):
                return version

    def _fetch_version(self, endpoint: str, number: int) -> Version:
        highest = self._seen.get_highest_version()
        is_saved = highest is not None and number <= highest
        with _require_version(number) if is_saved else contextlib.nullcontext():
            version = self._fetch_signed(endpoint, str(number))
        if version.number != number:
            raise InvalidAnswerError(f"received version {version.number}, expected {number}")
        while not self._try_record_version(endpoint, version, is_latest=False):
            pass
        return version

    def _fetch_approved(self, endpoint: str) -> Version:
        if (highest := self._seen.get_highest_version()) is not None:
            # Any seen version that endpoint lacks may hold a newer approval.
            self._fetch_version(endpoint, highest)
        while True:
            highest_approval = self._seen.get_highest_approval()
            number = self._fetch_signed(endpoint, "approval").number
            approval = self._fetch_version(endpoint, number)
            if "approved_version" not in approval.description:
                raise InvalidAnswerError(f"version {number} holds no approval")
            if number < highest_approval:
                raise InvalidAnswerError(
                    f"the latest approval is in version {number}, "
                    f"but that in version {highest_approval} was already seen"
                )
            version = self._fetch_version(endpoint, approval.description["approved_version"])
            if self._seen.record_approval(number):
                return version

    def _fetch_signed(self, endpoint: str, name: str) -> Version:
        content = self._fetch_bytes(endpoint, f"{self._models_path}/{name}/signed_record")
        signed = parse_message("SignedVersion", content)
        record = verify_record(signed, self._update_roster(endpoint, signed.roster_version))
        description = describe_record(record, compute_hash(signed.record))
        if description.get("task", FIRST_TASK) != self._task:
            raise InvalidAnswerError(f"received a version of another task than {self._task}")
        number = description["version"]
        if record.manifest.hash:
            description |= self._fetch_manifest_description(endpoint, number, record)
        return Version(
            task=self._task,
            number=number,
            round=record.round,
            origin=description["origin"],
            site_count=record.site_count,
            risk_calibration=record.risk_calibration or None,
            hash=description["hash"],
            previous_hash=record.previous_hash.hex(),
            weights_hash=record.weights.hash.hex(),
            weights_size=record.weights.size,
            description=description,
        )

    def _fetch_manifest_description(
        self, endpoint: str, number: int, record: Any
    ) -> dict[str, Any]:
        """Return no keys if the manifest was lost in a restore."""
        path = f"{self._models_path}/{number}/manifest"
        try:
            return describe_manifest(
                self._fetch_file(endpoint, path, record.manifest.hash.hex(), record.manifest.size)
            )
        except urllib.error.HTTPError as error:
            if error.code != http.HTTPStatus.NOT_FOUND:
                raise
            error.close()
            return {}

    def _load_roster(self) -> Roster | None:
        content = self._seen.get_roster()
        return None if content is None else verify_roster(content, self._root_public_key)

    def _update_roster(self, endpoint: str, announced_version: int) -> Roster:
        """Return the newest roster, after asking endpoint if it may have a better one."""
        stored = self._load_roster()
        if stored is None or announced_version > stored.version:
            return self._adopt_served_roster(endpoint, stored)
        if announced_version == stored.version > self._certified_version:
            # A release before 0.5.0 may have stored a draft.
            with contextlib.suppress(InvalidAnswerError):
                return self._adopt_served_roster(endpoint, stored)
        return stored

    def _adopt_served_roster(self, endpoint: str, stored: Roster | None) -> Roster:
        served = verify_roster(self._fetch_bytes(endpoint, "roster"), self._root_public_key)
        if stored is not None:
            if served.federation != stored.federation:
                raise InvalidAnswerError(
                    f"the roster is not that of federation {stored.federation}"
                )
            if served.version < stored.version or served.version <= self._certified_version:
                return stored
            if served.root_keys[: len(stored.root_keys)] != stored.root_keys:
                raise InvalidAnswerError("the roster is signed with a root key that was replaced")
        if served.version > 1:
            try:
                verify_certificate(self._fetch_bytes(endpoint, "roster/certificate"), served)
            except urllib.error.HTTPError as error:
                error.close()
                raise InvalidAnswerError(f"roster {served.version} has no certificate") from error
        if served != stored:
            self._seen.record_roster(served.version, served.content)
        self._certified_version = served.version
        return served

    def _try_record_version(self, endpoint: str, version: Version, *, is_latest: bool) -> bool:
        """Link version to state_file's chain. Return False if another reader changed it first."""
        own = version.record_number
        task_version = version.number if "record" in version.description else None
        prefix = (
            "models" if task_version is None and not self._seen.has_other_tasks() else "records"
        )
        hashes = {own: version.hash}
        if own > 0:
            hashes[own - 1] = version.previous_hash
        number, seen_hash = self._seen.find_neighbor(own) or (own, "")
        if number < own:
            hashes |= self._fetch_chain(endpoint, prefix, number, own - 1, version.previous_hash)
        elif number > own and not is_latest:
            hashes = self._fetch_chain(endpoint, prefix, own, number, seen_hash)
            if hashes[own] != version.hash:
                raise ConflictError(f"version {own} does not precede version {number}")
        return self._seen.record_chain(own, task_version, hashes, is_latest=is_latest)

    def _fetch_chain(
        self, endpoint: str, prefix: str, first: int, last: int, last_hash: str
    ) -> dict[int, str]:
        """Return the hashes of records first to last, which last_hash authenticates."""
        hashes = {last: last_hash}
        number = last
        while number > first:
            with _require_version(number):
                content = self._fetch_bytes(endpoint, f"{prefix}/{number}/chain?first={first + 1}")
            records = parse_message("VersionChain", content).records[: number - first]
            for record in records or [b""]:
                _require_hash(record, hashes[number], f"the record of version {number}")
                number -= 1
                hashes[number] = parse_message("Version", record).previous_hash.hex()
        return hashes

    def _fetch_file(self, endpoint: str, path: str, expected_hash: str, size: int) -> bytes:
        content = self._fetch_bytes(endpoint, path, size)
        _require_hash(content, expected_hash, path)
        return content

    def _open_path(self, endpoint: str, path: str) -> http.client.HTTPResponse:
        request = urllib.request.Request(f"{endpoint}/v1/{path}")
        if self._token is not None:
            request.add_unredirected_header("Authorization", f"Bearer {self._token}")
        response: http.client.HTTPResponse = self._opener.open(request, timeout=self._timeout)
        return response

    def _fetch_bytes(self, endpoint: str, path: str, max_size: int = _MAX_DOCUMENT_SIZE) -> bytes:
        with self._open_path(endpoint, path) as response:
            content = response.read(max_size + 1)
        if len(content) > max_size:
            raise InvalidAnswerError(f"{path} exceeds {max_size} bytes")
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
                if error.code == http.HTTPStatus.NOT_FOUND and error_type is ReadError:
                    error_type = VersionNotFoundError
            except ConflictError as error:
                failures.append(f"{endpoint}: the history has forked: {error}")
                error_type = ForkError
            except (OSError, http.client.HTTPException, InvalidAnswerError) as error:
                failures.append(f"{endpoint}: {error}")
            else:
                self._endpoints = endpoints[index:] + endpoints[:index]
                return result
        raise error_type("; ".join(failures))


@contextlib.contextmanager
def _require_version(number: int) -> Iterator[None]:
    """Treat a 404 as the endpoint's failure, since version number is known to be saved."""
    try:
        yield
    except urllib.error.HTTPError as error:
        if error.code != http.HTTPStatus.NOT_FOUND:
            raise
        error.close()
        raise InvalidAnswerError(
            f"the server lacks version {number}, so its history is outdated or forked"
        ) from error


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


def _parse_root_key(text: str | None) -> bytes:
    if text is None:
        text = os.environ.get(_ROOT_KEY_VARIABLE, "")
    digits = text.removeprefix("\ufeff").strip().strip('"')
    if not re.fullmatch("[0-9a-fA-F]{64}", digits):
        raise ValueError(
            f"pass root_public_key or set {_ROOT_KEY_VARIABLE}: "
            "the 64 hexadecimal digits of root_public_key in any node.toml"
        )
    return bytes.fromhex(digits)


def _require_hash(content: bytes, expected_hash: str, name: str) -> None:
    if compute_hash(content) != expected_hash:
        raise InvalidAnswerError(f"{name} does not have SHA-256 {expected_hash}")


def _read_error_body(error: urllib.error.HTTPError) -> str:
    try:
        with error:
            return error.read(_MAX_ERROR_SIZE).decode(errors="replace")
    except (OSError, http.client.HTTPException):
        return ""
