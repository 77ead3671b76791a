"""The archive and the packages, unpacked outside the checkout."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from support import DEPLOY_DIRECTORY, SETTINGS, get_artifact, run_command


@pytest.fixture(scope="module")
def package_root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    root = tmp_path_factory.mktemp("package")
    run_command("dpkg-deb", "--extract", get_artifact("PACKAGE"), root)
    return root


@pytest.fixture(scope="module")
def release(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("release")
    run_command("tar", "-xzf", get_artifact("ARCHIVE"), "-C", directory, "--strip-components=1")
    return directory


def create_federation(launcher: Path, directory: Path) -> Path:
    file = directory / "federation.toml"
    file.write_text(SETTINGS + 'regions = [{ id = "north", sites = 8 }]')
    run_command(launcher, "init", file, directory / "trial")
    return directory / "trial"


def test_scripts_pass_shellcheck() -> None:
    patterns = ["../bin/nareva", "../bin/release", "test", "*/build", "debian/control/p*"]
    patterns += ["debian/update-cacerts", "systemd/nareva-service"]
    run_command("shellcheck", *(file for each in patterns for file in DEPLOY_DIRECTORY.glob(each)))


def test_package_passes_lintian() -> None:
    run_command("lintian", "--allow-root", "--fail-on=error,warning", get_artifact("PACKAGE"))


def test_units_pass_systemd_analyze(package_root: Path, tmp_path: Path) -> None:
    units = []
    for unit in (package_root / "lib/systemd/system").iterdir():
        units.append(tmp_path / unit.name.replace("@", "@site"))
        command = f"ExecStart={package_root}/usr/bin/nareva "
        units[-1].write_text(unit.read_text().replace("ExecStart=nareva ", command))

    assert len(units) == 6
    assert "nareva" not in run_command("systemd-analyze", "verify", "--man=no", *units)


def test_packaged_node_uses_its_runtime_and_class_archive(
    package_root: Path, tmp_path: Path
) -> None:
    launcher = package_root / "usr/bin/nareva"
    node = create_federation(launcher, tmp_path) / "nodes/keyholder-0"
    options = "-Xshare:on -Xlog:class+load:stdout"
    with subprocess.Popen(
        [launcher, "keyholder", node],
        env=os.environ | {"NAREVA_JAVA_OPTS": options, "JAVA_HOME": "/nonexistent"},
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            assert process.stdout
            line = next(line for line in process.stdout if ".KeyHolderNode " in line)
            runtime = Path(f"/proc/{process.pid}/exe").resolve()
        finally:
            process.kill()

    assert "source: shared objects file" in line
    assert runtime.is_relative_to(package_root)


def test_archive_checks_a_site(release: Path, tmp_path: Path) -> None:
    launcher = release / "bin/nareva"
    site = create_federation(launcher, tmp_path) / "nodes/north-site-0"

    assert "OK    ledger" in run_command(launcher, "doctor", site, "--timeout=1", status=1)


def test_python_package_installs_every_file(release: Path, tmp_path: Path) -> None:
    def list_files(directory: Path) -> set[Path]:
        return {file.relative_to(directory) for file in (directory / "nareva").rglob("*.*")}

    source = release / "clients/python"
    options = ["--no-index", "--no-deps", "--no-build-isolation", "--no-compile"]
    run_command(sys.executable, "-m", "pip", "install", *options, "--target", tmp_path, source)

    assert list_files(tmp_path) == list_files(source / "src")
    run_command(sys.executable, "-c", "from nareva import flower, reader, trainer", cwd=tmp_path)
