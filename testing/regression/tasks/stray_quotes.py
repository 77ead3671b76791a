"""One patient's cells must not remove other patients from a renamed export (S11).

The patient's first note starts with a quote, and the second ends with one. In the control, the notes have no quote.
"""

from single_site import SingleSite

from harness.scenario import log_message, run_on_federation

OTHER_COUNT = 3000


def format_export(first_row="", last_row=""):
    rows = [f"{1 + row},ward{row % 5},{1 + row % 4},{row % 2},seen\n" for row in range(OTHER_COUNT)]
    rows[0] = '1,ward0,1,0,"seen, discharged"\n'
    return "".join(
        ["mrn,ward,creatinine,readmitted,note\n", *rows[:100], first_row, *rows[100:2900], last_row, *rows[2900:]]
    )


def check_other_patients(federation, is_control):
    federation.create_site(format_export())
    federation.run_checked("records", "import", federation.site_directory)
    federation.start_site()
    quote = "" if is_control else '"'
    federation.rename_export(
        format_export(f"900001,ward1,2,1,{quote}feels fine\n", f"900001,ward1,2,0,wound of 2{quote}\n")
    )
    count = sum(row["mrn"] != "900001" for row in federation.read_rows())
    log_message(federation.read_manifest())
    return count == OTHER_COUNT, f"the snapshot has {count} of the {OTHER_COUNT} other patients"


run_on_federation(SingleSite, check_other_patients)
