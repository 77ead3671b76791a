#!/usr/bin/env python3
"""Usage: multiline_cell.py PRODUCT [--control]

One patient has 468 rows (three visits a week for three years) and is the only one with diagnosis Z992. Each row has
a two-line note in a column that the schema ignores, quoted as RFC 4180 requires. The control has a space in place of
each line break. The published total at Z992 must be within the sensitivity B plus 5 noise deviations.
"""

import csv
import datetime
import io

from sensitivity import measure_category, run_statistics_round

from harness.scenario import require_condition, run_scenario

VISIT_COUNT = 468


def build_file(visit_count, note_separator):
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(["mrn", "note", "diagnosis", "readmitted"])
    writer.writerows([1000 + index, "seen", f"A{index % 10}", int(index % 7 == 0)] for index in range(20000))
    for visit in range(visit_count):
        date = datetime.date(2020, 1, 1) + datetime.timedelta(days=7 * visit // 3)
        writer.writerow([7, f"Dialysis{note_separator}{date}, stable", "Z992", 1])
    return output.getvalue().encode()


def run_test(arguments, work_directory):
    federation = run_statistics_round(
        arguments.product,
        work_directory,
        build_file(VISIT_COUNT, " " if arguments.control else "\n"),
        build_file(0, " "),
        is_renamed=True,  # A first start rejects the export, as the command does.
    )
    print(
        *[line for line in federation.read_log("north-site-0").splitlines() if "north-site-0 " in line][:3],
        sep="\n",
    )
    shift, deviation = measure_category(federation, "z992")
    require_condition(measure_category(federation, "a3")[0] > 100 * deviation, "a common diagnosis is not at its index")
    return (
        abs(shift) <= 1 + 5 * deviation,
        (
            f"at epsilon 3, the published total at one patient's diagnosis is {shift:.1f} B "
            f"(limit 1 B, noise deviation {deviation:.1f} B)"
        ),
    )


run_scenario(run_test)
