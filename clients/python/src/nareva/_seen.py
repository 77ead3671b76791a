"""The versions that a reader has returned, kept on disk."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

_LOCK_TIMEOUT_SECONDS = 30


class ConflictError(Exception):
    """A version contradicts one that was seen before."""


class SeenVersions:
    """A SQLite file of version numbers and hashes, which threads and processes can share."""

    def __init__(self, path: Path) -> None:
        self._path = path.absolute()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with self._open_transaction() as database:
            database.execute(
                "CREATE TABLE IF NOT EXISTS versions "
                "(number INTEGER PRIMARY KEY, hash TEXT NOT NULL)"
            )

    def get_highest(self) -> int | None:
        with self._open_transaction() as database:
            return _select_highest(database)

    def record_version(
        self, number: int, version_hash: str, previous_hash: str, *, is_latest: bool
    ) -> None:
        """Commit the version durably, or raise ConflictError and change nothing."""
        with self._open_transaction() as database:
            highest = _select_highest(database)
            if is_latest and highest is not None and number < highest:
                raise ConflictError(
                    f"the latest version is {number}, but {highest} was already seen"
                )
            links = [(number, version_hash)]
            if number > 0:
                links.append((number - 1, previous_hash))
            for linked_number, linked_hash in links:
                query = "SELECT 1 FROM versions WHERE number = ? AND hash != ?"
                if database.execute(query, (linked_number, linked_hash)).fetchone():
                    raise ConflictError(
                        f"version {linked_number} had another hash before; "
                        f"is {self._path} the state_file of another federation?"
                    )
            database.executemany("INSERT OR IGNORE INTO versions VALUES (?, ?)", links)

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        with (
            closing(sqlite3.connect(self._path, timeout=_LOCK_TIMEOUT_SECONDS)) as database,
            database,
        ):
            # EXTRA also fsyncs the directory, without which a power loss can undo a commit.
            database.execute("PRAGMA synchronous = EXTRA")
            database.execute("BEGIN IMMEDIATE")
            yield database


def _select_highest(database: sqlite3.Connection) -> int | None:
    highest: int | None = database.execute("SELECT MAX(number) FROM versions").fetchone()[0]
    return highest
