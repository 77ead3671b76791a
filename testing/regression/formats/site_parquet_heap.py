"""A site must import a wide Parquet export within its heap, as it does the same rows in CSV. Needs NumPy and pyarrow.

Usage: site_parquet_heap.py PRODUCT_DIRECTORY [--control]
Exit status: 0 if the product is correct, 1 if the bug shows, 2 otherwise.
"""

import random
import socket
import subprocess
import sys
import tempfile
import time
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
    import numpy
    import pyarrow
    import pyarrow.csv
    import pyarrow.parquet

    site_directory = create_site(work_directory, dimension=262_144)
    row_count = 100_000
    generator = numpy.random.default_rng(1)
    columns = {
        "mrn": numpy.arange(row_count) + 1,
        "age": generator.integers(18, 90, row_count),
        "readmitted": generator.integers(0, 2, row_count),
    }
    # The federation reads none of these columns.
    for index in range(300):
        values = generator.integers(0, 200, row_count) / 10
        columns[f"lab_{index}"] = pyarrow.array(values, mask=generator.random(row_count) < 0.7)
    write_table = pyarrow.csv.write_csv if IS_CONTROL else pyarrow.parquet.write_table
    export_path = work_directory / "export-0"
    write_table(pyarrow.table(columns), export_path)

    log_path = work_directory / "site.log"
    snapshot_link = site_directory / "data/records/current"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            get_command("site", site_directory), stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    try:
        deadline = time.monotonic() + 240
        while process.poll() is None and not snapshot_link.exists() and time.monotonic() < deadline:
            time.sleep(0.5)
    finally:
        process.kill()
        process.wait()
    log_text = log_path.read_text()
    if not snapshot_link.exists() and "OutOfMemoryError" not in log_text:
        raise RuntimeError(f"the site has no snapshot: {log_text[-2000:]}")
    details = f"{export_path.stat().st_size >> 20} MiB; {log_text.strip().splitlines()[-1]}"
    return [report_case("first start", snapshot_link.exists(), details)]


def main():
    try:
        with tempfile.TemporaryDirectory() as work_directory:
            return 0 if all(check_product(Path(work_directory))) else 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
