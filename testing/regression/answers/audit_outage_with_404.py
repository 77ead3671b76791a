"""An outage during `audit` must give exit status 1, not 3, on a valid history.

The first --url is national-0, which is killed at the audit's first request for a numbered version. The second is a
regional replica's, with a wrong path, so it answers 404. In the control, the second URL is correct.
"""

import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from answer_federation import AnswerFederation

from harness.scenario import log_message, require_condition, run_on_federation, send_request

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncategorical = ["ward"]\n'
TABLES = f'[model]\ndimension = 4096\n[privacy]\nunit = "patient"\nplanned_rounds = 3\n{RECORDS}'


def start_proxy(federation):
    """Returns the URL of a proxy that only times the kill. Without a response, it closes the connection."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if re.search(r"/\d+/signed_record", self.path) and "national-0" in federation.processes:
                federation.kill_processes("national-0")
            status, body, _ = send_request(federation.get_port("national-0"), self.path)
            if status:
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check_exit_status(federation, is_control):
    rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(500)]
    federation.create_from_exports([rows] * 8, TABLES)
    federation.start_and_wait()
    federation.require_version(3)
    fallback_url = federation.get_url("north-replica-0") + ("" if is_control else "/v1")

    def run_audit(first_url, state_name):
        trust = ("--roster", federation.roster, "--root-key", federation.root_public_key)
        result = federation.run_command(
            "audit", *trust, "--url", first_url, "--url", fallback_url, "--state", state_name
        )
        log_message(f"audit exited with {result.returncode}: {result.stdout[-300:]}{result.stderr[-500:]}")
        return result

    require_condition(run_audit(federation.get_url(), "before.json").returncode == 0, "the first audit failed")
    result = run_audit(start_proxy(federation), "during.json")
    require_condition("national-0" not in federation.processes, "national-0 was not killed")
    return result.returncode in (0, 1), f"audit exited with {result.returncode}: {result.stderr.strip()[-300:]}"


run_on_federation(AnswerFederation, check_exit_status)
