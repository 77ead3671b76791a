"""The versions that a reader has verified and its newest roster, kept on disk."""

import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path

from nareva._description import FIRST_TASK

_LOCK_TIMEOUT_SECONDS = 30


class ConflictError(Exception):
    """A signed version is not in one hash chain with a version that was seen before."""


class SeenVersions:
    """A SQLite file of one task's record numbers and hashes, which threads and processes can share.

    A record's number counts the versions of all tasks.
    """

    def __init__(self, path: Path, task: str = FIRST_TASK) -> None:
        self._path = path.absolute()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with self._open_transaction() as database:
            database.execute(
                "CREATE TABLE IF NOT EXISTS versions "
                "(number INTEGER PRIMARY KEY, hash TEXT NOT NULL)"
            )
            database.execute(
                "CREATE TABLE IF NOT EXISTS rosters "
                "(version INTEGER PRIMARY KEY, content BLOB NOT NULL)"
            )
            database.execute("CREATE TABLE IF NOT EXISTS approvals (number INTEGER PRIMARY KEY)")
            database.execute("CREATE TABLE IF NOT EXISTS task (name TEXT NOT NULL)")
            database.execute(
                "CREATE TABLE IF NOT EXISTS task_versions "
                "(number INTEGER PRIMARY KEY, version INTEGER NOT NULL)"
            )
            row = database.execute("SELECT name FROM task").fetchone()
            if row is None:
                # A release before 0.5.0 read only the first task.
                row = (task if _select_highest(database) is None else FIRST_TASK,)
                database.execute("INSERT INTO task VALUES (?)", row)
        if row[0] != task:
            raise ValueError(f"{path} belongs to task {row[0]}; use one state_file for each task")

    def get_highest_version(self) -> int | None:
        """Return the task's own number of the highest record."""
        with self._open_transaction() as database:
            highest = _select_highest(database)
            query = "SELECT version FROM task_versions WHERE number = ?"
            row = database.execute(query, (highest,)).fetchone()
            return highest if row is None else int(row[0])

    def has_other_tasks(self) -> bool:
        """Return whether record numbers may differ from the task's own."""
        with self._open_transaction() as database:
            return database.execute("SELECT 1 FROM task_versions").fetchone() is not None

    def get_highest(self) -> int | None:
        with self._open_transaction() as database:
            return _select_highest(database)

    def get_highest_approval(self) -> int:
        """Return the highest number that was passed to record_approval, or 0."""
        with self._open_transaction() as database:
            return _select_highest_approval(database)

    def record_approval(self, number: int) -> bool:
        """Commit that version number holds an approval. Return False if a later one is stored."""
        with self._open_transaction() as database:
            database.execute("INSERT OR IGNORE INTO approvals VALUES (?)", (number,))
            return number == _select_highest_approval(database)

    def get_roster(self) -> bytes | None:
        """Return the file of the newest roster."""
        with self._open_transaction() as database:
            row = database.execute("SELECT content FROM rosters ORDER BY version DESC").fetchone()
            return None if row is None else bytes(row[0])

    def record_roster(self, version: int, content: bytes) -> None:
        """Commit the roster durably, unless a newer one is stored."""
        with self._open_transaction() as database:
            database.execute("INSERT OR REPLACE INTO rosters VALUES (?, ?)", (version, content))
            database.execute(
                "DELETE FROM rosters WHERE version < (SELECT MAX(version) FROM rosters)"
            )

    def find_neighbor(self, number: int) -> tuple[int, str] | None:
        """Return the number and hash of the stored version that number must be linked to."""
        with self._open_transaction() as database:
            return _select_neighbor(database, number)

    def record_chain(
        self, number: int, task_version: int | None, hashes: Mapping[int, str], *, is_latest: bool
    ) -> bool:
        """Durably commit hashes, a chain that includes version number and its neighbor.

        task_version is the task's own number of that record, or None in a chain with one task.

        Return False if another reader has stored a neighbor that hashes lacks or, with is_latest, a
        higher version. That result, or ConflictError, changes nothing.
        """
        with self._open_transaction() as database:
            neighbor = _select_neighbor(database, number)
            if (neighbor is not None and neighbor[0] not in hashes) or (
                is_latest and number < (_select_highest(database) or 0)
            ):
                return False
            for row in sorted(hashes.items(), reverse=True):
                query = "SELECT 1 FROM versions WHERE number = ? AND hash != ?"
                if database.execute(query, row).fetchone():
                    raise ConflictError(f"version {row[0]} had another hash before")
            database.executemany("INSERT OR IGNORE INTO versions VALUES (?, ?)", hashes.items())
            # Release 0.5.0 can have stored the row of a rejected fork.
            database.execute("DELETE FROM task_versions WHERE number = ?", (number,))
            if task_version is not None:
                database.execute("INSERT INTO task_versions VALUES (?, ?)", (number, task_version))
            return True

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


def _select_highest_approval(database: sqlite3.Connection) -> int:
    return int(database.execute("SELECT MAX(number) FROM approvals").fetchone()[0] or 0)


def _select_neighbor(database: sqlite3.Connection, number: int) -> tuple[int, str] | None:
    """Select the lowest version that is at least number, or else the highest."""
    neighbor: tuple[int, str] | None = database.execute(
        "SELECT number, hash FROM versions WHERE number = COALESCE("
        "(SELECT MIN(number) FROM versions WHERE number >= ?), (SELECT MAX(number) FROM versions))",
        (number,),
    ).fetchone()
    return neighbor
