"""The shared command line, start-up and clean-up of the scripts that reproduce one find."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from cluster import Cluster, enter_network_namespace, send_request, wait_until


def get_latest_version(node):
    status, body, _ = send_request(node.http_port, "/v1/models/latest")
    return json.loads(body) if status == 200 else {"version": -1, "round": -1, "site_count": 0}


def require_condition(description, condition, timeout=180, interval=0.2):
    if wait_until(condition, timeout, interval) is None:
        raise TimeoutError(f"no {description} within {timeout} s")


def run_reproduction(test, timeout_s=600, **settings):
    """Calls test(cluster, is_control), which returns (whether the promise holds, result), and exits."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("product", type=Path, help="the directory that holds bin/nareva")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--keep", action="store_true", help="keep the temporary directory")
    options = parser.parse_args()
    enter_network_namespace()
    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, signal.default_int_handler)
    signal.alarm(timeout_s)
    work, cluster = Path(tempfile.mkdtemp(prefix="nareva-history-")), None
    try:
        cluster = Cluster(options.product.resolve(), work, **{"site_process_sizes": (10,), **settings})
        cluster.start()
        holds, result = test(cluster, options.control)
        status, result = (0, f"HOLDS: {result}") if holds else (1, f"BROKEN: {result}")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        status, result = 2, f"HARNESS ERROR: {error!r}"
    finally:
        if cluster:
            cluster.close()
        print(f"files in {work}") if options.keep else shutil.rmtree(work, ignore_errors=True)
    print(result, flush=True)
    sys.exit(status)
