"""A model's run plan: its server optimizer, statistics and per-round configuration.

docs/reference/own-trainer.md describes the metadata, and RunPlan.java reads it.
"""

import json
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any

_PLAN_KEY = "run_plan"
_PROGRESS_KEY = "run_progress"
_INITIAL_PROGRESS = {"step": 0, "phase_length": 1, "remaining_rounds": 0}


@dataclass(frozen=True)
class Momentum:
    """Nesterov momentum at the server, on server_rate times the mean update."""

    momentum: float | None = None


@dataclass(frozen=True)
class Adam:
    """Adam at the server. The default learning_rate follows from the number of rounds."""

    learning_rate: float | None = None
    momentum: float | None = None
    rate_factors: dict[str, float] | None = None
    """By a stored tensor's name, a factor of at most 1 on its learning rate."""


@dataclass(frozen=True)
class RunState:
    """What a version's metadata says about the round that trains from it."""

    step: int
    completed_fraction: float
    """From 0 in the first round of a run to 1 in the last."""
    phase: int
    statistics_phases: int
    statistics: Mapping[str, Sequence[int]]
    config: Mapping[str, Any]

    @property
    def is_training(self) -> bool:
        return self.phase == self.statistics_phases

    def collects_statistic(self, name: str) -> bool:
        first_phase, last_phase = self.statistics.get(name, (0, -1))
        return first_phase <= self.phase <= last_phase


def encode_plan(
    optimizer: Momentum | Adam | None,
    round_config: Sequence[Mapping[str, Any]],
    statistics: Mapping[str, Sequence[int]],
) -> dict[str, str]:
    """Return the metadata of a plan, which is empty if every argument is."""
    plan: dict[str, Any] = {}
    if optimizer is not None:
        if not isinstance(optimizer, Momentum | Adam):
            raise TypeError(f"optimizer must be nareva.Momentum or nareva.Adam, got {optimizer!r}")
        plan["optimizer"] = "adam" if isinstance(optimizer, Adam) else "momentum"
        plan |= {key: value for key, value in asdict(optimizer).items() if value is not None}
    if round_config:
        if not all(isinstance(entry, Mapping) for entry in round_config):
            raise TypeError("round_config must be a sequence with one mapping for each round")
        plan["round_config"] = [dict(entry) for entry in round_config]
    if statistics:
        plan["statistics_phases"] = 1 + max(first_phase for first_phase, _ in statistics.values())
        plan["statistics"] = dict(statistics)
    return {_PLAN_KEY: json.dumps(plan, allow_nan=False)} if plan else {}


def parse_run_state(metadata: Mapping[str, str]) -> RunState:
    plan = json.loads(metadata.get(_PLAN_KEY, "{}"))
    progress = _INITIAL_PROGRESS | json.loads(metadata.get(_PROGRESS_KEY, "{}"))
    step, phase_count = progress["step"], plan.get("statistics_phases", 0)
    configs = plan.get("round_config") or [{}]
    return RunState(
        step=step,
        completed_fraction=step / max(step + progress["remaining_rounds"] - 1, step, 1),
        phase=min(step // progress["phase_length"], phase_count),
        statistics_phases=phase_count,
        statistics=plan.get("statistics", {}),
        config=configs[min(step, len(configs) - 1)],
    )
