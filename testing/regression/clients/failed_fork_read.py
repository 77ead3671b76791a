"""A read that raises ForkError must leave nothing in the Python reader's state file.

A real federation is stopped, copied and continued twice. A mock on loopback replays the discarded branch, which has
a query among its records. The control never reads the mock. Needs cryptography, protobuf, NumPy and safetensors.
"""

import http.server
import shutil
import subprocess
import sys
import threading

from answer_federation import AnswerFederation

from harness.scenario import require_condition, run_on_federation, send_request

TABLES = """[model]
dimension = 4096
[privacy]
epsilon = 100
share = 0.5
planned_rounds = 50
[records]
label = "died"
categorical = ["sex"]"""
QUERY = 'max_records = 200\nstatistics = [{ type = "histogram", column = "sex", values = ["F"] }]\n'


def serve_recording(federation, record_count):
    """Returns the URL of a mock with the federation's current answers."""
    paths = ["roster", "models/latest/signed_record"]
    paths += [f"records/{last}/chain?first={first}" for last in range(record_count) for first in range(last + 1)]
    answers = {f"/v1/{path}": send_request(federation.get_port("national-0"), f"/v1/{path}")[:2] for path in paths}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = answers.get(self.path, (404, b"{}"))
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check_state(federation, is_control):
    sys.path.insert(0, str(federation.product / "clients/python/src"))
    from nareva.reader import ForkError, ModelReader

    def open_reader(url):
        return ModelReader(url, federation.work_directory / "seen.db", root_public_key=federation.root_public_key)

    def republish_model(count):
        for _ in range(count):
            federation.run_checked("model", "republish", federation.directory, 0)

    exports = [[["sex", "died"], *(["FM"[row % 3 % 2], row % 2] for row in range(200))]] * 8
    federation.create_from_exports(exports, TABLES, 'period = "0s"\nstart_paused = true')
    federation.join_task("query-*", 0.01)
    federation.start_and_wait()
    federation.kill_processes(*federation.processes)
    copy = federation.work_directory / "copy"
    subprocess.run(["cp", "-a", federation.directory, copy], check=True)
    federation.start_and_wait()
    federation.run_checked("query", federation.directory, federation.write_file("query.toml", QUERY), "--yes")
    republish_model(1)
    fork_url = serve_recording(federation, 4)  # Its version 1 is record 3.
    federation.kill_processes(*federation.processes)
    shutil.rmtree(federation.directory)
    copy.rename(federation.directory)
    federation.start_and_wait()
    republish_model(2)
    require_condition(open_reader(federation.get_url()).get_latest_version().number == 2, "version 2 is the latest")
    if not is_control:
        try:
            open_reader(fork_url).get_latest_version()
            return False, "the fork was accepted"
        except ForkError as error:
            print(error)
    republish_model(1)
    reader = open_reader(federation.get_url())
    number = reader.get_latest_version().number
    return reader.get_highest_seen() == number, f"latest is {number}; get_highest_seen() is {reader.get_highest_seen()}"


run_on_federation(AnswerFederation, check_state)
