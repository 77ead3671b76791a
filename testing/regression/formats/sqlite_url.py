"""`records import` must read a jdbc:sqlite: URL, whose driver the product ships.

Usage: sqlite_url.py PRODUCT_DIRECTORY [--control]
Exit status: 0 if the product is correct, 1 if the bug shows, 2 otherwise.
"""

import random
import socket
import sqlite3
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv


def get_command(*arguments):
    return [str(Path(sys.argv[1]).resolve() / "bin/nareva"), *map(str, arguments)]


def run_nareva(*arguments):
    return subprocess.run(
        get_command(*arguments), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300
    )


def require_success(result):
    if result.returncode:
        raise RuntimeError(f"exit status {result.returncode}: {result.stderr}")


def find_free_port_range(port_count=40):
    while True:
        base_port = random.randrange(20000, 30000)
        try:
            for port in range(base_port, base_port + port_count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return base_port
        except OSError:
            continue


def create_site(work_directory, dimension=4_000_000):
    """Returns the directory of a site whose records.csv is export-0 in work_directory."""
    for index in range(8):
        (work_directory / f"export-{index}").write_text("mrn,age,readmitted\n1,60,1\n2,70,0\n")
    sites = ", ".join(f'{{ csv = "export-{index}" }}' for index in range(8))
    (work_directory / "federation.toml").write_text(
        f'name = "check"\nbase_port = {find_free_port_range()}\n[model]\ndimension = {dimension}\n'
        '[privacy]\nunit = "patient"\nepsilon = 3\nplanned_rounds = 5\n[national]\nreplicas = 1\n'
        '[records]\npatient_id = "mrn"\nlabel = "readmitted"\nnumeric = ["age"]\n'
        f'[[regions]]\nid = "north"\nreplicas = 1\nsites = [{sites}]\n'
    )
    require_success(run_nareva("init", work_directory / "federation.toml", work_directory / "federation"))
    return work_directory / "federation/nodes/north-site-0"


def report_case(name, is_correct, details):
    print(f"{'ok' if is_correct else 'BUG'}: {name}: {details}")
    return is_correct


def check_product(work_directory):
    site_directory = create_site(work_directory)
    connection = sqlite3.connect(work_directory / "clinic.db")
    connection.executescript(
        "CREATE TABLE stays (mrn, age, readmitted); INSERT INTO stays VALUES (1, 60, 1), (2, 70, 0);"
    )
    connection.close()
    # With this parameter, the driver accepts setReadOnly on an open connection.
    url = f"jdbc:sqlite:{work_directory}/clinic.db" + ("?jdbc.explicit_readonly=true" if IS_CONTROL else "")
    result = run_nareva("records", "import", site_directory, url, "--query", "SELECT * FROM stays")
    if "read-only" not in result.stderr:
        require_success(result)
    return [
        report_case(
            "import", "Imported 2 records" in result.stdout, f"exit status {result.returncode}; {result.stderr.strip()}"
        )
    ]


def main():
    try:
        with tempfile.TemporaryDirectory() as work_directory:
            return 0 if all(check_product(Path(work_directory))) else 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
