"""A federation whose servers run the chart's commands in the image, with the chart's mounts.

bwrap takes the place of the kubelet. All pods share one network namespace, on different ports.
"""

import json
import re
import shutil
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from support import SETTINGS, Manifest, get_artifact, get_pod, render_chart, run_command, wait_until

MEMORY_MIB = 640
NODES: dict[str, dict[str, Any]] = (
    {f"holder-{index}": {"role": "keyholder"} for index in range(7)}
    | {f"national-{index}": {"role": "national"} for index in range(3)}
    | {f"north-{index}": {"role": "region", "region": "north"} for index in range(3)}
)
for index, node in enumerate(NODES.values()):
    node.update(port=7400 + 3 * index, metricsPort=9400 + index, memory=f"{MEMORY_MIB}Mi")
NODES["national-0"]["backup"] = {"enabled": True}


def find_memory_limit_file() -> Path:
    """Returns the file from which the JVM reads its control group's limit."""
    groups = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
    if "memory" in groups:
        return Path(f"/sys/fs/cgroup/memory{groups['memory']}/memory.limit_in_bytes")
    return Path(f"/sys/fs/cgroup{groups['']}/memory.max")


class Cluster:
    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        self.directory = directory
        self.cleanup = cleanup
        self.manifests = render_chart(NODES)
        layout = directory / "layout"
        layout.mkdir()
        run_command("tar", "-xf", get_artifact("IMAGE"), "-C", layout)
        tag = self.get_pod_spec("StatefulSet", "north-0")["containers"][0]["image"].split(":")[1]
        run_command("umoci", "unpack", "--image", f"{layout}:{tag}", directory / "bundle")
        self.root = directory / "bundle/rootfs"
        self.launcher = self.root / "usr/bin/nareva"
        self.image = json.loads((directory / "bundle/config.json").read_text())["process"]

    def get_pod_spec(self, kind: str, name: str) -> Manifest:
        spec: Manifest = get_pod(self.manifests[kind, name])["spec"]
        return spec

    def create_volume(self, volume: Manifest, group_id: int) -> Path:
        """Lays out a Secret as the kubelet does, and any other volume as a new ext4 disk."""
        if "secret" in volume:
            name = volume["secret"]["secretName"]
            path = self.directory / f"secret-{name}"
            if not path.exists():
                shutil.copytree(self.directory / "nodes" / name, path / "..2030_01_01")
                (path / "..data").symlink_to("..2030_01_01")
                for file in (path / "..data").iterdir():
                    file.chmod(volume["secret"]["defaultMode"])
                    (path / file.name).symlink_to(f"..data/{file.name}")
                run_command("chgrp", "-R", group_id, path)
            return path
        path = self.directory / str(volume["persistentVolumeClaim"]["claimName"])
        run_command("install", "-d", "-m", "2775", "-g", group_id, path)
        (path / "lost+found").mkdir(mode=0o700, exist_ok=True)
        return path

    def create_command(self, kind: str, name: str, arguments: list[str] | None = None) -> list[str]:
        pod = self.get_pod_spec(kind, name)
        container, context = pod["containers"][0], pod["securityContext"]
        assert context["runAsUser"] == self.image["user"]["uid"] != 0
        volumes = {volume["name"]: volume for volume in pod["volumes"]}
        for claim in self.manifests[kind, name]["spec"].get("volumeClaimTemplates", []):
            claim_name = claim["metadata"]["name"]
            volumes[claim_name] = {"persistentVolumeClaim": {"claimName": f"{claim_name}-{name}-0"}}
        # The JVM reads this limit, which the kernel does not enforce.
        limit_file = self.directory / "memory-limit"
        if not limit_file.exists():
            limit_file.write_text(str(MEMORY_MIB << 20))
        command = ["bwrap", "--ro-bind", self.root, "/", "--dev", "/dev", "--proc", "/proc"]
        command += ["--ro-bind", "/sys", "/sys", "--ro-bind", limit_file, find_memory_limit_file()]
        command += ["--unshare-pid", "--as-pid-1", "--chdir", self.image["cwd"], "--clearenv"]
        for mount in container["volumeMounts"]:
            (self.root / mount["mountPath"].lstrip("/")).mkdir(exist_ok=True)
            volume = volumes[mount["name"]]
            if "emptyDir" in volume:
                command += ["--perms", "1777", "--tmpfs"]
            else:
                command += ["--ro-bind" if mount.get("readOnly") else "--bind"]
                command += [self.create_volume(volume, context["fsGroup"])]
            command += [mount["mountPath"]]
        for variable in self.image["env"]:
            command += ["--setenv", *variable.split("=", 1)]
        for variable in container["env"]:
            command += ["--setenv", variable["name"], variable["value"]]
        command += ["setpriv", "--reuid", context["runAsUser"], "--regid", context["runAsGroup"]]
        command += ["--groups", context["fsGroup"], "--bounding-set=-all", *self.image["args"]]
        return [str(argument) for argument in command + (arguments or container["args"])]

    def start_process(self, name: str, command: list[Any]) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("a") as log:
            process = self.cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.cleanup.callback(run_command, "pkill", "-KILL", "-P", process.pid, status=None)
        return process

    def start_node(self, name: str) -> subprocess.Popen[bytes]:
        return self.start_process(name, self.create_command("StatefulSet", name))

    def passes_probe(self, name: str, probe: str) -> bool:
        container = self.get_pod_spec("StatefulSet", name)["containers"][0]
        request = container[probe]["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        url = f"http://127.0.0.1:{ports[request['port']]}{request['path']}"
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                url, timeout=5
            ).close()
        except OSError:
            return False
        return True

    def wait_for_nodes(self) -> None:
        for name in NODES:
            wait_until(partial(self.passes_probe, name, "readinessProbe"), name)
            assert self.passes_probe(name, "livenessProbe")

    def wait_for_version(self) -> None:
        def count_versions() -> int:
            logs = self.directory.glob("national-*.log")
            return sum(log.read_text().count('"event":"version_saved"') for log in logs)

        count = count_versions()
        wait_until(lambda: count_versions() > count, "a saved version")

    def enrol_nodes(self) -> None:
        def run_nareva(*arguments: object) -> str:
            return run_command(self.launcher, *arguments, cwd=self.directory)

        def run_for_nodes(command: str, get_arguments: Callable[[str], list[str]]) -> None:
            with ThreadPoolExecutor(4) as pool:
                for result in [
                    pool.submit(run_nareva, "enrol", command, f"nodes/{name}", *get_arguments(name))
                    for name in options
                ]:
                    result.result()

        key = re.findall("[0-9a-f]{64}", run_nareva("roster", "keygen", "root.key"))[0]
        options = {"operator": ["--role=operator"]}
        for index in range(8):
            options[f"site-{index}"] = ["--role=site", "--region=north"]
            options[f"site-{index}"] += [f"--synthetic-index={index}"]
        for name, node in NODES.items():
            options[name] = [f"--{key}={node[key]}" for key in ("role", "region") if key in node]
            options[name] += [f"--address=127.0.0.1:{node['port']}", "--listen-host=0.0.0.0"]
            options[name] += ["--data-directory=/var/lib/nareva"]
        run_for_nodes(
            "request", lambda name: ["--id", name, "--root-public-key", key, *options[name]]
        )
        (self.directory / "federation.toml").write_text(SETTINGS.replace("4096", "4000000"))
        sign = "roster sign --root-key root.key --settings federation.toml -o roster --add"
        run_nareva(*sign.split(), *self.directory.glob("nodes/*/*.request"))
        run_for_nodes("install", lambda _: ["roster"])


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with ExitStack() as cleanup:
        yield Cluster(tmp_path, cleanup)


def get_jvm_id(pod: subprocess.Popen[bytes]) -> int:
    return int(run_command("pgrep", "--parent", pod.pid, "--exact", "java"))


def stop_pod(pod: subprocess.Popen[bytes]) -> None:
    run_command("kill", "-TERM", get_jvm_id(pod))
    assert pod.wait(timeout=90) == 143


def test_pods_train_drain_back_up_and_restore(cluster: Cluster) -> None:
    cluster.enrol_nodes()
    pods = {name: cluster.start_node(name) for name in NODES}
    command = [cluster.launcher, "site", *cluster.directory.glob("nodes/site-*")]
    cluster.cleanup.callback(cluster.start_process("sites", command).kill)
    for name in NODES:
        wait_until(partial(cluster.passes_probe, name, "livenessProbe"), name)
    operator = cluster.directory / "nodes/operator"
    wait_until(
        lambda: "nareva reseed" in run_command(cluster.launcher, "status", operator, status=None),
        "the request to start the federation",
    )
    root_key = cluster.directory / "root.key"
    run_command(cluster.launcher, "reseed", operator, "--root-key", root_key, "--timeout=120")
    cluster.wait_for_nodes()
    cluster.wait_for_version()

    for name, pod in pods.items():
        assert "MemoryError" not in (cluster.directory / f"{name}.log").read_text()
        process = Path(f"/proc/{get_jvm_id(pod)}")
        arguments = (process / "cmdline").read_text()
        limits = re.findall(r"(?:-Xmx|MaxDirectMemorySize=)(\d+)m", arguments)
        assert len(limits) == 2 and sum(map(int, limits)) < MEMORY_MIB
        assert "/classes-" in (process / "maps").read_text()
        peak_kib = re.findall(r"VmHWM:\s*(\d+)", (process / "status").read_text())[0]
        assert int(peak_kib) < MEMORY_MIB << 10

    assert "Saved snapshot" in run_command(*cluster.create_command("CronJob", "national-0-backup"))

    for name in ["holder-0", "north-0", "national-0"]:
        stop_pod(pods[name])
        pods[name] = cluster.start_node(name)
        cluster.wait_for_nodes()
    assert "stopping once no round needs" in (cluster.directory / "holder-0.log").read_text()
    cluster.wait_for_version()

    stop_pod(pods["national-0"])
    shutil.rmtree(cluster.directory / "data-national-0-0")
    job = cluster.get_pod_spec("CronJob", "national-0-backup")["containers"][0]
    for mount in job["volumeMounts"]:
        mount["readOnly"] = mount["name"] == "node"
    restore = ["restore", *job["args"][1:3]]
    run_command(*cluster.create_command("CronJob", "national-0-backup", restore))
    cluster.start_node("national-0")
    cluster.wait_for_nodes()
    cluster.wait_for_version()
