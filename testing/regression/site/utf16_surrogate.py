#!/usr/bin/env python3
"""Usage: utf16_surrogate.py PRODUCT [--control]

A UTF-16 file with LF line ends. Each of one patient's 468 rows ends with an ignored name column whose last character
is half of a surrogate pair, as after truncation to a column width. The row after each belongs to another patient with
diagnosis Z992. In the control, the name is complete. The published total at Z992 must be that at Z993, which 468
patients in other rows have.
"""

import math

from sensitivity import measure_category, run_statistics_round

from harness.scenario import require_condition, run_scenario

VISIT_COUNT = 468


def build_file(visit_count, name):
    lines = ["mrn,diagnosis,readmitted,name"]
    lines += [f"{1000 + index},A{index % 10},{int(index % 7 == 0)},Lee" for index in range(20000)]
    lines += [f"{200000 + visit},Z993,0,Lee" for visit in range(visit_count)]
    for visit in range(visit_count):
        lines += [f"7,N186,1,{name}", f"{100000 + visit},Z992,0,Lee"]
    return ("\ufeff" + "\n".join(lines) + "\n").encode("utf-16-le", "surrogatepass")


def run_test(arguments, work_directory):
    name = "Taro \U00020bb7" if arguments.control else "Taro \ud842"
    federation = run_statistics_round(
        arguments.product, work_directory, build_file(VISIT_COUNT, name), build_file(0, name)
    )
    print(
        *[line for line in federation.read_log("north-site-0").splitlines() if "- north-site-0 " in line][:2],
        sep="\n",
    )
    total, deviation = measure_category(federation, "z992")
    reference, _ = measure_category(federation, "z993")
    require_condition(reference > 20 * deviation, f"{VISIT_COUNT} ordinary patients add only {reference:.1f} B")
    shift, deviation = total - reference, math.sqrt(2) * deviation
    return (
        abs(shift) <= 1 + 5 * deviation,
        (
            f"at epsilon 3, one patient's lines move the published total by {shift:.1f} B "
            f"(limit 1 B, noise deviation {deviation:.1f} B)"
        ),
    )


run_scenario(run_test)
