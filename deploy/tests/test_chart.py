"""The rendered chart, without running it."""

from typing import Any

import pytest
import yaml
from support import (
    CHART_DIRECTORY,
    Manifest,
    get_artifact,
    get_pod,
    render_chart,
    run_command,
    run_helm,
)

NODES = {
    "north-1": {"role": "region", "region": "north", "backup": {"enabled": True}},
    "north-2": {"role": "region", "region": "north", "port": 443},
    "south-1": {"role": "region", "region": "south"},
    "national-1": {"role": "national"},
    "keyholder-1": {"role": "keyholder"},
}


def test_chart_passes_lint_and_has_the_release_version() -> None:
    run_command(
        "helm",
        "lint",
        "--strict",
        CHART_DIRECTORY,
        "--set=image.repository=nareva,nodes.national-1.role=national",
    )
    chart = yaml.safe_load((CHART_DIRECTORY / "Chart.yaml").read_text())
    version = run_command("dpkg-deb", "--field", get_artifact("PACKAGE"), "Version").strip()
    assert chart["version"] == chart["appVersion"] == version


def test_services_and_budgets_select_their_nodes_and_no_backup() -> None:
    manifests = render_chart(NODES)

    def select_pods(selector: Manifest) -> set[str]:
        return {
            name
            for (kind, name), manifest in manifests.items()
            if kind in ("StatefulSet", "CronJob")
            and selector.items() <= get_pod(manifest)["metadata"]["labels"].items()
        }

    for name in NODES:
        assert select_pods(manifests["Service", name]["spec"]["selector"]) == {name}
    assert [
        select_pods(manifest["spec"]["selector"]["matchLabels"])
        for (kind, _), manifest in sorted(manifests.items())
        if kind == "PodDisruptionBudget"
    ] == [{"keyholder-1"}, {"national-1"}, {"north-1", "north-2"}, {"south-1"}]


def test_override_applies_to_one_node() -> None:
    manifests = render_chart(NODES)

    def list_ports(name: str) -> list[int]:
        return [port["port"] for port in manifests["Service", name]["spec"]["ports"]]

    assert list_ports("north-2") == [443, 444, 445]
    assert list_ports("south-1") == [7400, 7401, 7402]
    assert list_ports("keyholder-1") == [7400]
    assert [name for kind, name in manifests if kind == "CronJob"] == ["north-1-backup"]


@pytest.mark.parametrize(
    ("nodes", "expected"),
    [
        ({}, "nodes is empty"),
        ({"a": {"role": "site"}}, "role"),
        ({"a": {"role": "region"}}, "nodes.a.region is required"),
        ({"a": {"role": "national", "memroy": "1Gi"}}, "memroy"),
        ({"a": {"role": "keyholder", "backup": {"enabled": True}}}, "never be backed up"),
    ],
)
def test_invalid_values_are_refused(nodes: dict[str, Any], expected: str) -> None:
    assert expected in run_helm(nodes, status=1)
