"""What the packaging tests share. deploy/test builds the files that the environment names."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import yaml

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[1]
CHART_DIRECTORY = DEPLOY_DIRECTORY / "helm/nareva"
TIMEOUT_SECONDS = 600
SETTINGS = """
name = "packaging"
model.dimension = 4096
privacy = { unit = "hospital", epsilon = 8, planned_rounds = 1000, min_sites = 8 }
schedule = { period = "3s" }
"""

Manifest = dict[str, Any]


def get_artifact(name: str) -> Path:
    return Path(os.environ[f"NAREVA_{name}"])


def run_command(*arguments: object, status: int | None = 0, **options: Any) -> str:
    """Returns stdout and stderr. Requires the exit status `status`, unless that is None."""
    result = subprocess.run(
        [str(argument) for argument in arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=False,
        **options,
    )
    assert status in (None, result.returncode), f"{arguments}: {result.stdout}"
    return str(result.stdout)


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.5)


def run_helm(nodes: dict[str, Any], status: int = 0) -> str:
    return run_command(
        "helm",
        "template",
        "test",
        CHART_DIRECTORY,
        "--set=image.repository=nareva",
        f"--set-json=nodes={json.dumps(nodes)}",
        status=status,
    )


def render_chart(nodes: dict[str, Any]) -> dict[tuple[str, str], Manifest]:
    """Returns the manifests by kind and name."""
    manifests = filter(None, yaml.safe_load_all(run_helm(nodes)))
    return {(each["kind"], each["metadata"]["name"]): each for each in manifests}


def get_pod(manifest: Manifest) -> Manifest:
    """Returns the pod template of a StatefulSet or a CronJob."""
    pod: Manifest = manifest["spec"].get("jobTemplate", manifest)["spec"]["template"]
    return pod
