#!/usr/bin/env python3
"""Runs the cases of cases.txt on a built product. Exits with 0 only if every selected case ends as expected."""

import argparse
import collections
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
VERDICTS = {0: "holds", 1: "BROKEN"}

# Each has a row in the README's known issues. Its verdict must be BROKEN.
EXPECTED_TO_FAIL = {
    "access/12-search-after-absence",
    "access/13-doubt-priced-at-finished-query",
    "access/5-floor-after-other-task",
    "access/6-fault-search-with-query",
    "access/8-failovers-starve-task",
    "answers/3-settings-reset-share",
    "answers/3-settings-reset-share-initial",
    "answers/8-audit-outage-with-404",
    "clients/4-slope-interval-coverage",
    "clients/6-network-retraining-degrades",
    "core/5-combination-over-slow-link",
    "history/1-closed-task-frees-spent-share",
    "history/1-closed-task-frees-spent-share-running",
    "history/2-sites-stay-at-former-standby",
    "history/3-idle-sites-miss-standby",
    "history/4-query-skips-task-turn",
    "history/5-early-seal-without-margin",
    "known/18-power-loss",
    "losses/4-grants-stall-after-outage",
    "losses/6-offline-receipt-holder",
    "losses/7-region-without-sites",
    "losses/8-slow-links",
    "tasks/13-repeated-query",
    "tasks/19-moved-site-directory",
    "tasks/9-closed-query-share",
}


def load_cases(selectors: list[str]) -> dict[str, list[str]]:
    lines = [
        line.split() for line in (ROOT / "cases.txt").read_text().splitlines() if line and not line.startswith("#")
    ]
    cases = {name: command for name, *command in lines}
    selected = {}
    for selector in selectors:
        names = [name for name in cases if name == selector or name.startswith((selector + "/", selector + "-"))]
        if not names:
            sys.exit(f"no case matches {selector!r}")
        selected.update({name: cases[name] for name in names})
    return selected or cases


def run_case(name: str, command: list[str], options: argparse.Namespace) -> str:
    arguments = [str(options.product.resolve()) if word == "PRODUCT" else word for word in command]
    log_path = options.logs / (name.replace("/", "-") + ".log")
    start_time = time.monotonic()
    with log_path.open("w") as log:
        exit_status = subprocess.run(
            [sys.executable, *arguments, *["--control"] * options.control],
            cwd=ROOT / name.split("/")[0],
            env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        ).returncode
    verdict = VERDICTS.get(exit_status, "no verdict")
    if name in EXPECTED_TO_FAIL and not options.control:
        verdict = {"BROKEN": "fails as expected", "holds": "HOLDS UNEXPECTEDLY"}.get(verdict, verdict)
    last_line = (log_path.read_text(errors="replace").strip().splitlines() or [""])[-1]
    print(
        f"{name}: {verdict} ({time.monotonic() - start_time:.0f} s, load {os.getloadavg()[0]:.0f}): {last_line[:240]}",
        flush=True,
    )
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=Path, help="an unpacked release archive, or a built checkout")
    parser.add_argument("cases", nargs="*", help="such as rounds, known/4 or known/4-stall; the default is all")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--jobs", type=int, default=1, help="cases at once; allow 6 cores for each")
    parser.add_argument("--logs", type=Path, help="the output directory; the default is a new temporary one")
    options = parser.parse_intermixed_args()
    cases = load_cases(options.cases)
    options.logs = options.logs or Path(tempfile.mkdtemp(prefix="nareva-cases-"))
    options.logs.mkdir(parents=True, exist_ok=True)
    subprocess.run([options.product.resolve() / "bin/nareva", "--version"], check=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        counts = collections.Counter(pool.map(lambda name: run_case(name, cases[name], options), cases))
    print(", ".join(f"{verdict}: {count}" for verdict, count in counts.items()) + f"; logs in {options.logs}")
    return int(counts["holds"] + counts["fails as expected"] != len(cases))


if __name__ == "__main__":
    sys.exit(main())
