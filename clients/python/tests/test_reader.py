import json
import re
import sqlite3
import threading
import zipfile
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import pytest
from fake_replica import FakeReplica, get_public_key

import nareva
from nareva._messages import FIELDS_BY_MESSAGE, parse_message
from nareva._seen import SeenVersions


def serve_replica() -> Iterator[FakeReplica]:
    with FakeReplica() as server:
        server.publish_versions(2)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


replica = pytest.fixture(serve_replica, name="replica")
other_replica = pytest.fixture(serve_replica, name="other_replica")


@pytest.fixture(autouse=True)
def set_root_key(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NAREVA_ROOT_PUBLIC_KEY", get_public_key("root").hex())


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


def test_each_task_has_its_own_numbers(replica: FakeReplica, state_file: Path) -> None:
    first = nareva.ModelReader(replica.url, state_file)
    assert first.get_latest_version().number == 2
    task_by_number = dict.fromkeys([3, 4, 6, 9], "mortality")
    replica.publish_versions(9, task_by_number=task_by_number)
    other_file = state_file.with_name("mortality.db")
    mortality = nareva.ModelReader(replica.url, other_file, task="mortality")
    for reader, latest_number, record_numbers in (first, 5, [8, 1]), (mortality, 3, [9, 4]):
        versions = [reader.get_latest_version(), reader.get_version(1)]
        assert [version.number for version in versions] == [latest_number, 1]
        assert [reader.load_weights(each)["weight"][0] for each in versions] == record_numbers
        assert reader.get_highest_seen() == latest_number
    with pytest.raises(ValueError, match="belongs to task mortality"):
        nareva.ModelReader(replica.url, other_file)

    replica.files["latest/signed_record"] = replica.files["tasks/mortality/models/3/signed_record"]
    with pytest.raises(nareva.ReadError, match="another task"):
        first.get_latest_version()
    replica.publish_versions(8, task_by_number=task_by_number)
    with pytest.raises(nareva.ReadError, match="latest version is 2, but 3 was already seen"):
        mortality.get_latest_version()
    replica.publish_versions(10, fork_number=7, task_by_number=task_by_number | {10: "mortality"})
    with pytest.raises(nareva.ForkError):
        mortality.get_latest_version()


def test_result_comes_from_the_signed_file(replica: FakeReplica, state_file: Path) -> None:
    task_by_number = dict.fromkeys([1, 2], "query")
    replica.publish_versions(2, task_by_number=task_by_number)
    with pytest.raises(nareva.VersionNotFoundError, match="task query has no result"):
        nareva.ModelReader(replica.url, state_file.with_name("a.db"), task="query").load_result()

    metadata = {"nareva.result": '{"rows": [7]}'}
    replica.publish_versions(3, task_by_number=task_by_number | {3: "query"}, metadata=metadata)
    del replica.files["tasks/query/models/2/weights"]
    reader = nareva.ModelReader(replica.url, state_file, task="query")
    assert reader.load_result() == {"rows": [7]}
    path = "tasks/query/models/1/weights"
    replica.files[path] = replica.files[path].replace(b"[7]", b"[8]")
    with pytest.raises(nareva.ReadError, match="does not have SHA-256"):
        reader.load_result()


@pytest.mark.parametrize("label", ["unreliable", "uncalibrated", "expected"])
def test_warns_of_unreliable_risks(replica: FakeReplica, state_file: Path, label: str) -> None:
    replica.publish_versions(2, risk_calibration=label)
    reader = nareva.ModelReader(replica.url, state_file)
    version = reader.get_latest_version()
    assert version.risk_calibration == version.description["risk_calibration"] == label
    with pytest.warns(UserWarning, match=f"version 2 has risk_calibration '{label}'"):
        reader.load_weights(version)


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


@pytest.mark.parametrize("latest_number", [2, 3, 4, 16])
def test_refuses_another_history(
    replica: FakeReplica, state_file: Path, latest_number: int
) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    reader.get_latest_version()
    replica.publish_versions(latest_number, fork_number=2)
    with pytest.raises(nareva.ForkError, match="version 2 had another hash"):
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
    ("name", "content"),
    [
        ("latest/signed_record", b"<html>"),
        ("latest/signed_record", b""),
        ("roster", b"<html>"),
        ("2/manifest", b""),
    ],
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
    replica.publish_versions(2, fork_number=0)
    with pytest.raises(nareva.ForkError, match="version 1 had another hash"):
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


@pytest.mark.parametrize("key_names", [[], ["a1"], ["a1", "a1"], ["a1", "r1"], ["a1", "b2"]])
def test_refuses_a_version_without_a_national_majority(
    replica: FakeReplica, state_file: Path, key_names: list[str]
) -> None:
    replica.publish_versions(3, key_names=key_names)
    reader = nareva.ModelReader(replica.url, state_file)
    with pytest.raises(nareva.ReadError, match="2 are required"):
        reader.get_latest_version()
    assert reader.get_highest_seen() is None


@pytest.mark.parametrize("field", ["number", "weights"])
def test_an_altered_record_does_not_poison_the_state(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path, field: str
) -> None:
    signed = parse_message("SignedVersion", replica.files["latest/signed_record"])
    record = parse_message("Version", signed.record)
    record.MergeFrom(type(record)(**{field: 999999 if field == "number" else {"hash": bytes(32)}}))
    signed.record = record.SerializeToString()
    replica.files["latest/signed_record"] = signed.SerializeToString()
    reader = nareva.ModelReader([replica.url, other_replica.url], state_file)
    assert reader.load_weights(reader.get_latest_version())["weight"].tolist() == [2, 2]
    assert reader.get_highest_seen() == 2


def test_ignores_the_json_and_the_announced_roster_version(
    replica: FakeReplica, state_file: Path
) -> None:
    replica.roster_version = 999999
    replica.publish_versions(2)
    replica.files["latest"] = replica.files["2"] = b'{"version": 999999, "contributions": []}'
    reader = nareva.ModelReader(replica.url, state_file)
    description = reader.get_latest_version().description
    assert description["version"] == 2
    assert [(each["site"], each["total_spent"]) for each in description["contributions"]] == [
        ("site", 2)
    ]
    replica.publish_roster(2, ["a2", "b2", "c1"])
    replica.publish_versions(3, key_names=["a2", "b2"])
    assert reader.get_latest_version().number == 3


def test_revoked_keys_sign_nothing_after_a_restart(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path
) -> None:
    replica.publish_roster(2, ["a2", "b1", "c1"])
    replica.publish_versions(2, key_names=["a2", "b1"])
    nareva.ModelReader(replica.url, state_file).get_latest_version()
    reader = nareva.ModelReader(other_replica.url, state_file)
    for announced_version in (1, 3):
        other_replica.roster_version = announced_version
        other_replica.publish_versions(3)
        with pytest.raises(nareva.ReadError, match="1 national replicas of roster 2"):
            reader.get_latest_version()


def test_follows_a_root_key_rotation(replica: FakeReplica, state_file: Path) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    key_names = ["a1", "b1", "c1"]
    replica.publish_roster(2, key_names, root="next", former_roots=["other"])
    replica.publish_versions(2)
    with pytest.raises(nareva.ReadError, match="not signed by root_public_key"):
        reader.get_latest_version()

    replica.publish_roster(2, key_names, root="next", former_roots=["root"])
    assert reader.get_latest_version().number == 2

    replica.publish_roster(3, key_names)
    replica.publish_versions(3)
    with pytest.raises(nareva.ReadError, match="root key that was replaced"):
        reader.get_latest_version()


def test_refuses_a_roster_of_another_root(replica: FakeReplica, state_file: Path) -> None:
    replica.publish_roster(1, ["a1", "b1", "c1"], root="other")
    with pytest.raises(nareva.ReadError, match="not signed by root_public_key"):
        nareva.ModelReader(replica.url, state_file).get_latest_version()
    other_key = f' "{get_public_key("other").hex().upper()}"\n'
    nareva.ModelReader(replica.url, state_file, root_public_key=other_key).get_latest_version()
    with pytest.raises(ValueError, match="another root_public_key"):
        nareva.ModelReader(replica.url, state_file)


def test_constructor_requires_the_root_key(
    replica: FakeReplica, state_file: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("NAREVA_ROOT_PUBLIC_KEY")
    with pytest.raises(ValueError, match="NAREVA_ROOT_PUBLIC_KEY"):
        nareva.ModelReader(replica.url, state_file)


def test_links_an_old_version_to_the_seen_one(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path
) -> None:
    replica.publish_versions(16)
    reader = nareva.ModelReader(replica.url, state_file)
    reader.get_latest_version()
    assert reader.get_version(9).number == 9
    other_replica.publish_versions(3, fork_number=3)
    replica.files["3/signed_record"] = other_replica.files["3/signed_record"]
    with pytest.raises(nareva.ForkError, match="version 3 does not precede"):
        reader.get_version(3)


def test_a_fork_cannot_be_linked_with_records_of_the_seen_history(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path
) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    reader.get_latest_version()
    other_replica.publish_versions(16)
    replica.publish_versions(16, fork_number=2)
    for chain in (other_replica.files["3/chain"], b""):
        replica.files["3/chain"] = chain
        with pytest.raises(nareva.ReadError, match="record of version 3 does not have SHA-256"):
            reader.get_latest_version()
    assert reader.get_highest_seen() == 2


def test_rejected_fork_leaves_no_task_version(replica: FakeReplica, state_file: Path) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    replica.publish_versions(2)
    reader.get_latest_version()
    replica.publish_versions(3, task_by_number=dict.fromkeys([1, 2], "query"))
    with pytest.raises(nareva.ForkError):
        reader.get_latest_version()

    replica.publish_versions(3)

    assert (reader.get_latest_version().number, reader.get_highest_seen()) == (3, 3)


def test_reports_a_fork_that_is_shorter(replica: FakeReplica, state_file: Path) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    reader.get_latest_version()
    replica.publish_versions(8)
    reader.get_latest_version()
    replica.publish_versions(5, fork_number=4)
    with pytest.raises(nareva.ForkError):
        reader.get_latest_version()


def test_an_unlinked_version_is_not_reported_as_missing(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path
) -> None:
    replica.publish_versions(8)
    nareva.ModelReader(replica.url, state_file).get_latest_version()
    other_replica.publish_versions(5, fork_number=4)
    with pytest.raises(nareva.ReadError) as raised:
        nareva.ModelReader(other_replica.url, state_file).get_version(4)
    assert raised.type is nareva.ReadError
    assert "lacks version 7" in str(raised.value)


def test_a_seen_version_is_not_reported_as_missing(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path
) -> None:
    replica.publish_versions(8)
    latest = nareva.ModelReader(replica.url, state_file).get_latest_version()
    other_replica.publish_versions(5)
    reader = nareva.ModelReader(other_replica.url, state_file)
    for read in (lambda: reader.get_version(6), lambda: reader.load_weights(latest)):
        with pytest.raises(nareva.ReadError, match="lacks version") as raised:
            read()
        assert raised.type is nareva.ReadError
    with pytest.raises(nareva.VersionNotFoundError):
        reader.get_version(latest.number + 1)


@pytest.mark.parametrize("signer_count", [0, 4])
def test_refuses_a_draft(replica: FakeReplica, state_file: Path, signer_count: int) -> None:
    reader = nareva.ModelReader(replica.url, state_file)
    replica.publish_roster(2, ["a2", "b2", "c1"], signer_count=signer_count)
    replica.publish_versions(3, key_names=["a2", "b2"])
    with pytest.raises(nareva.ReadError, match=f"signatures of {signer_count} key holders"):
        reader.get_latest_version()

    replica.publish_roster(1, ["a1", "b1", "c1"])
    replica.publish_versions(3)
    assert reader.get_latest_version().number == 3


@pytest.mark.parametrize("reads_latest", [False, True])
def test_certified_roster_replaces_a_stored_draft(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path, reads_latest: bool
) -> None:
    other_replica.publish_roster(2, ["a1", "b1", "c1"], signer_count=0)
    other_replica.publish_versions(3, key_names=["a1", "c1"])
    SeenVersions(state_file).record_roster(2, other_replica.files["roster"])
    replica.publish_roster(2, ["a1", "b1", "c2"])
    replica.publish_versions(3)
    reader = nareva.ModelReader(replica.url, state_file)
    assert (reader.get_latest_version() if reads_latest else reader.get_version(3)).number == 3

    with pytest.raises(nareva.ReadError, match="1 national replicas of roster 2"):
        nareva.ModelReader(other_replica.url, state_file).get_latest_version()


def test_keeps_a_roster_whose_sibling_has_a_replaced_root_key(
    replica: FakeReplica, state_file: Path
) -> None:
    replica.publish_roster(2, ["a1", "b1", "c1"], "next", ["root"])
    replica.publish_versions(2)
    nareva.ModelReader(replica.url, state_file).get_latest_version()
    replica.publish_roster(2, ["a2", "b2", "c1"])
    replica.publish_versions(3, key_names=["a2", "b2"])
    with pytest.raises(nareva.ReadError, match="0 national replicas of roster 2"):
        nareva.ModelReader(replica.url, state_file).get_latest_version()


def test_keeps_the_versions_of_a_format_1_state_file(replica: FakeReplica, tmp_path: Path) -> None:
    seen_hash = nareva.ModelReader(replica.url, tmp_path / "new.db").get_latest_version().hash
    with closing(sqlite3.connect(tmp_path / "old.db")) as database, database:
        database.execute("CREATE TABLE versions (number INTEGER PRIMARY KEY, hash TEXT NOT NULL)")
        database.execute("INSERT INTO versions VALUES (2, ?)", (seen_hash,))
    reader = nareva.ModelReader(replica.url, tmp_path / "old.db")
    replica.publish_versions(8, fork_number=1)
    with pytest.raises(nareva.ForkError):
        reader.get_latest_version()
    replica.publish_versions(8)
    assert reader.get_latest_version().number == 8


def test_field_numbers_match_the_proto_files() -> None:
    directory = Path(__file__).parents[3] / "protocol/src/main/protobuf/nareva/v1"
    source = "".join(path.read_text() for path in directory.glob("*.proto"))
    bodies = dict(re.findall(r"^message (\w+) \{$(.*?)^\}", source, re.MULTILINE | re.DOTALL))
    for message_name, declarations in FIELDS_BY_MESSAGE.items():
        for declaration in declarations:
            # An enum is read as an int32.
            assert f" {declaration.removeprefix('int32 ')};" in bodies[message_name]


def test_verifies_and_describes_responses_of_a_real_replica(
    replica: FakeReplica, state_file: Path
) -> None:
    """The archive has each response under its path, with a dot for each slash."""
    with zipfile.ZipFile(Path(__file__).with_name("replica-responses.zip")) as archive:
        replica.files = {name.replace(".", "/"): archive.read(name) for name in archive.namelist()}
    root_key = replica.files["root_public_key"].decode()
    reader = nareva.ModelReader(replica.url, state_file, root_public_key=root_key)
    with pytest.raises(nareva.ReadError, match="has no certificate") as raised:
        reader.get_version(7)
    assert raised.type is nareva.ReadError
    # The replica's release had no certificates, and its readers stored the roster without one.
    SeenVersions(state_file).record_roster(2, replica.files["roster"])
    for number in (7, 0, 3, 4, 6):
        assert reader.get_version(number).description == json.loads(replica.files[str(number)])


def test_follows_only_a_signed_approval(replica: FakeReplica, state_file: Path) -> None:
    replica.publish_versions(3, approved_by_number={3: 1})
    reader = nareva.ModelReader(replica.url, state_file)
    with pytest.raises(nareva.VersionNotFoundError):
        reader.get_approved_version()
    replica.files["approval/signed_record"] = replica.files["2/signed_record"]
    with pytest.raises(nareva.ReadError, match="holds no approval"):
        reader.get_approved_version()
    replica.files["approval/signed_record"] = replica.files["3/signed_record"]
    assert reader.get_approved_version().number == 1


def publish_approvals(replica: FakeReplica, latest_number: int) -> None:
    """Version 3 approves version 2, and version 4 approves version 1."""
    replica.publish_versions(latest_number, approved_by_number={3: 2, 4: 1})
    if latest_number >= 3:
        replica.files["approval/signed_record"] = replica.files["latest/signed_record"]


@pytest.mark.parametrize("outdated_number", [2, 3])
def test_refuses_the_approval_of_a_server_that_lacks_a_seen_version(
    replica: FakeReplica, other_replica: FakeReplica, state_file: Path, outdated_number: int
) -> None:
    publish_approvals(replica, 4)
    publish_approvals(other_replica, outdated_number)
    nareva.ModelReader(replica.url, state_file).get_latest_version()
    with pytest.raises(nareva.ReadError, match="the server lacks version 4"):
        nareva.ModelReader(other_replica.url, state_file).get_approved_version()
    reader = nareva.ModelReader([other_replica.url, replica.url], state_file)
    assert reader.get_approved_version().number == 1


def test_refuses_a_replaced_approval(replica: FakeReplica, state_file: Path) -> None:
    publish_approvals(replica, 3)
    assert nareva.ModelReader(replica.url, state_file).get_approved_version().number == 2
    publish_approvals(replica, 4)
    assert nareva.ModelReader(replica.url, state_file).get_approved_version().number == 1
    replica.files["approval/signed_record"] = replica.files["3/signed_record"]
    with pytest.raises(nareva.ReadError, match="that in version 4 was already seen"):
        nareva.ModelReader(replica.url, state_file).get_approved_version()


def test_asks_again_if_another_reader_saw_a_newer_approval_during_the_request(
    replica: FakeReplica, state_file: Path
) -> None:
    def advance_other_reader() -> None:
        replica.before_response = lambda: None
        publish_approvals(replica, 4)
        nareva.ModelReader(replica.url, state_file).get_approved_version()

    publish_approvals(replica, 3)
    replica.before_response = advance_other_reader
    assert nareva.ModelReader(replica.url, state_file).get_approved_version().number == 1
