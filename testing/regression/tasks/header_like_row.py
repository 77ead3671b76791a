"""One stay without a final id must not remove the rows below it from a renamed export (D3, S11).

The row has the id TEMP, a ward, and "pending" for its creatinine and its outcome. In the control, its id is 900001.
"""

from single_site import SingleSite

from harness.scenario import log_message, run_on_federation

OTHER_COUNT = 3000


def format_export(extra_row=""):
    rows = [f"{1 + row},2026-01-05,ward{row % 5},{1 + row % 4},{row % 2}\n" for row in range(OTHER_COUNT)]
    return "".join(["mrn,admitted,ward,creatinine,readmitted\n", *rows[:100], extra_row, *rows[100:]])


def check_other_patients(federation, is_control):
    federation.create_site(format_export())
    federation.start_site()
    federation.rename_export(format_export(f"{900001 if is_control else 'TEMP'},2026-01-06,ward1,pending,pending\n"))
    count = len(federation.read_rows())
    log_message(federation.read_manifest()["warnings"][:3])
    return count == OTHER_COUNT, f"the snapshot has {count} of the {OTHER_COUNT} other patients"


run_on_federation(SingleSite, check_other_patients)
