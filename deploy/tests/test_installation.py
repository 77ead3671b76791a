"""The package's life on a booted Debian system, with one service of each role."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import SETTINGS, get_artifact, run_command, wait_until

ROLES = ["keyholder", "national", "region", "site"]
UNITS = " ".join(f"nareva-{role}" for role in ROLES)
RECORDS = 'records = { label = "readmitted", numeric = ["stay"] }\n'


class Machine:
    def __init__(self, init_pid: int) -> None:
        self.init_pid = init_pid

    def run_script(self, script: str, status: int | None = 0) -> str:
        command = ["nsenter", "--all", "--target", self.init_pid, "sh", "-ec", f"cd; {script}"]
        environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "HOME": "/root"}
        return run_command(*command, status=status, env=environment)

    def count_releases(self) -> int:
        return self.run_script("journalctl -u nareva-site -o cat").count("release delivered")

    def wait_for_release(self) -> None:
        count = self.count_releases()
        wait_until(lambda: self.count_releases() > count, "a release of the site")

    def list_states(self, units: str) -> list[str]:
        return self.run_script(f"systemctl is-active {units}", status=None).split()

    def hash_state(self) -> str:
        directories = "/etc/nareva /var/lib/nareva /var/backups/nareva"
        return self.run_script(f"find {directories} -type f -exec sha256sum {{}} + | sort")


@pytest.fixture
def machine(tmp_path: Path) -> Iterator[Machine]:
    root = tmp_path / "hospital"
    root.mkdir()
    run_command("tar", "-xf", get_artifact("DEBIAN_ROOT"), "-C", root)
    run_command("cp", get_artifact("PACKAGE"), root / "srv/nareva.deb")
    (root / "root/federation.toml").write_text(SETTINGS + RECORDS)
    rows = "".join(f"{index % 2},{index % 9}\n" for index in range(200))
    (root / "srv/records.csv").write_text("readmitted,stay\n" + rows)
    options = ["--boot", "--private-network", "--register=no", "--keep-unit", "--console=passive"]
    with subprocess.Popen(["systemd-nspawn", "--quiet", "--directory", root, *options]) as process:
        try:
            command = ["pgrep", "--parent", process.pid, "--exact", "systemd"]
            wait_until(lambda: run_command(*command, status=None), "the system's init process")
            machine = Machine(int(run_command(*command)))
            wait_until(lambda: machine.list_states("multi-user.target") == ["active"], "the boot")
            yield machine
        finally:
            process.terminate()


def enrol_federation(machine: Machine) -> None:
    """Enrols each role as a service, and the other 6 key holders and 7 sites in /srv."""
    key = re.findall("[0-9a-f]{64}", machine.run_script("nareva roster keygen root.key"))[0]
    machine.run_script(
        f"""
        key="--root-public-key {key}" site="--region north --csv /srv/records.csv"
        nareva-service enrol site --id st-mary $site $key
        nareva-service enrol region --id north-1 --region north --address 127.0.0.1:443 $key
        nareva-service enrol national --id national-1 --address 127.0.0.1:7400 $key
        nareva-service enrol keyholder --id holder-0 --address 127.0.0.1:7500 $key
        cd /srv
        nareva enrol request nodes/operator --id operator --role operator $key
        for n in 1 2 3 4 5 6; do
          nareva enrol request nodes/h$n --id h$n --role keyholder --address 127.0.0.1:750$n $key
        done
        for n in 1 2 3 4 5 6 7; do
          nareva enrol request nodes/s$n --id s$n --role site $site $key
        done
        nareva roster sign --root-key ~/root.key --settings ~/federation.toml -o ~/roster \
          --add nodes/*/*.request /etc/nareva/*/*.request
        for node in nodes/*; do nareva enrol install $node ~/roster; done
        for node in /srv/nodes/h?; do systemd-run nareva keyholder $node; done
        systemd-run --unit=other-sites nareva site --shared-cores /srv/nodes/s?
        """
    )


def test_install_run_upgrade_and_purge(machine: Machine) -> None:
    machine.run_script("mount -o remount,noexec /tmp; apt-get install -y /srv/nareva.deb")
    assert machine.list_states(UNITS) == ["inactive"] * 4
    machine.run_script("/usr/lib/nareva/jre/bin/keytool -list -cacerts | grep trustedCertEntry")
    enrol_federation(machine)
    assert "never overwritten" in machine.run_script("nareva-service enrol site", status=2)

    # Records that only the unit's restrictions hide, and an unanswered question, prevent a start.
    machine.run_script("mv /srv/records.csv /home; ln -s /home/records.csv /srv")
    output = machine.run_script("nareva-service start site roster --yes", status=1)
    assert "FAIL  records" in output
    machine.run_script("mv /home/records.csv /srv")
    assert "[y/N]" in machine.run_script("nareva-service start site roster", status=1)
    assert machine.list_states("nareva-site") == ["inactive"]

    machine.run_script("echo y | nareva-service start site roster")
    for role in reversed(ROLES[:-1]):
        machine.run_script(f"nareva-service start {role} roster")
    machine.wait_for_release()
    assert "FAIL" not in machine.run_script("nareva-service doctor site")
    machine.run_script("test ! -e /etc/nareva/keyholder/first-start")
    timers = " ".join(f"nareva-backup@{role}.timer" for role in ROLES)
    assert machine.list_states(timers) == ["inactive", "active", "active", "active"]
    for role in ROLES[1:]:
        machine.run_script(f"systemctl start nareva-backup@{role}")
        assert machine.run_script(f"ls /var/backups/nareva/{role}/snapshots")

    # An upgrade restarts the running nodes, and no other.
    machine.run_script("systemctl stop nareva-keyholder")
    get_process_id = "systemctl show --property=MainPID nareva-site"
    process_id = machine.run_script(get_process_id)
    machine.run_script(
        "dpkg-deb --raw-extract /srv/nareva.deb next;"
        "sed -i 's/^Version: .*/&+1/' next/DEBIAN/control;"
        "dpkg-deb -Znone --build next /srv/next.deb; apt-get install -y /srv/next.deb"
    )
    assert machine.list_states(UNITS) == ["inactive", "active", "active", "active"]
    assert machine.list_states(timers) == ["inactive", "active", "active", "active"]
    assert machine.run_script(get_process_id) != process_id
    machine.wait_for_release()

    machine.run_script("apt-get remove -y nareva")
    assert machine.list_states(f"{UNITS} {timers}") == ["inactive"] * 8
    hashes = machine.hash_state()
    assert "site/ledger.db" in hashes and "site/signing.key" in hashes
    machine.run_script("apt-get purge -y nareva; test ! -e /usr/lib/nareva")
    assert machine.hash_state() == hashes
    assert not machine.run_script("find /etc/systemd -name '*nareva*'")

    machine.run_script("apt-get install -y /srv/nareva.deb; systemctl restart other-sites")
    for role in ROLES[1:]:
        machine.run_script(f"nareva-service start {role} --yes")
    machine.wait_for_release()
