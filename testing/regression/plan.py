"""Completes a case's federation file. Each directory of cases links to this module."""

import re
import tomllib

DEFAULTS = {"unit": '"hospital"', "planned_rounds": "2160"}


def state_plan(text: str) -> str:
    """Returns the TOML `text` with a privacy unit and a round count, for cases that depend on neither."""
    stated = tomllib.loads(text).get("privacy")
    lines = "".join(f"{key} = {value}\n" for key, value in DEFAULTS.items() if key not in (stated or {}))
    if stated is None:
        return f"{text}\n[privacy]\n{lines}"
    return re.sub(r"(?m)^\s*\[privacy\]\n", lambda match: match[0] + lines, text, count=1)
