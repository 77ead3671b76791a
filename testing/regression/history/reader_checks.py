"""Checks the promises of docs/reference/read-api.md about readers, and lists the errors to plant for them."""

import math


def check_readers(history):
    added, started, revoked = (
        {event["reader"]: event["t"] for event in reversed(history[kind])}
        for kind in ("reader_added", "revocation_started", "reader_revoked")
    )
    for event in history["token_read"]:
        reader, label = event["reader"], f"{event['node']} {event['reader']} {event['path']}: {event['status']}"
        if event["status"] not in (0, 401, 503) and (
            reader not in added or revoked.get(reader, math.inf) < event["start"]
        ):
            yield "A1 revoked_reader_served", event["t"], label
        elif (
            event["status"] == 401
            and added.get(reader, math.inf) < event["start"]
            and event["t"] < started.get(reader, math.inf)
        ):
            yield "A2 active_reader_refused", event["t"], label


def list_reader_errors(history, add_event):
    """Returns entries as in planted_errors.py."""
    read = {**history["token_read"][0], "start": 10**6, "t": 10**6}
    return {
        "check_readers": [
            (
                "A1 revoked_reader_served",
                add_event("token_read", read, reader=history["reader_revoked"][0]["reader"], status=200),
            ),
            ("A1 revoked_reader_served", add_event("token_read", read, reader="unknown", status=200)),
            ("A2 active_reader_refused", add_event("token_read", read, reader="observer", status=401)),
        ]
    }
