"""F9: 2,000 HTTPS readers that have stopped reading leave a regional replica enough heap for its rounds.

The control has no readers.
"""

import resource
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

from limits_federation import Federation

from harness.scenario import log_message, require_condition, run_scenario

READER_COUNT = 2000
REPLICA_ID = "north-replica-0"
MAX_HEAP_MB = 70


def enable_https(federation):
    directory = federation.get_node_directory(REPLICA_ID)
    subprocess.run(
        [
            *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"),
            *("-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1"),
            *("-keyout", directory / "https.key", "-out", directory / "https.crt"),
        ],
        check=True,
        capture_output=True,
    )
    settings = 'http.certificate = "https.crt"\nhttp.key = "https.key"\n'
    (directory / "node.toml").write_text(settings + federation.read_config(REPLICA_ID))
    return ssl.create_default_context(cafile=directory / "https.crt")


def start_download(context, port):
    plain = socket.socket()
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    plain.settimeout(60)
    plain.connect(("127.0.0.1", port))
    reader = context.wrap_socket(plain, server_hostname="127.0.0.1")
    reader.sendall(b"GET /v1/models/0/weights HTTP/1.1\r\nHost: localhost\r\n\r\n")
    require_condition(reader.recv(12) == b"HTTP/1.1 200", "a download was refused")
    return reader


def check_slow_readers(arguments, work_directory):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    federation = Federation(
        arguments.product,
        work_directory,
        'name = "readers"\nrecord_count = 20\n[model]\ndimension = 300000\n[schedule]\nperiod = "2s"\n'
        '[national]\nreplicas = 1\n[[regions]]\nid = "north"\nreplicas = 1\nsites = 8\n',
    )
    context = enable_https(federation)
    federation.update_policy(*federation.site_groups["sites"], training_duration="100ms")
    federation.start_all_nodes()
    federation.require_version(2)
    idle_mb = federation.measure_heap(REPLICA_ID)
    port = federation.get_port(REPLICA_ID)
    with ThreadPoolExecutor(8) as pool:
        readers = list(
            pool.map(lambda _: start_download(context, port), range(0 if arguments.control else READER_COUNT))
        )
    heap_mb = federation.measure_heap(REPLICA_ID)
    log_message(f"live heap: {idle_mb:.0f} MB before, and {heap_mb:.0f} MB with {len(readers)} readers")
    site_count = federation.require_version(federation.get_latest_number() + 2)["site_count"]
    return (
        heap_mb < MAX_HEAP_MB and site_count == 8,
        f"{heap_mb:.0f} MB of live heap, and a round of {site_count} sites",
    )


run_scenario(check_slow_readers, 600)
