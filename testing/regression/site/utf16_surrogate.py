#!/usr/bin/env python3
"""Usage: utf16_surrogate.py PRODUCT [--control]

A UTF-16 file with LF line ends. Each of one patient's 468 rows ends with an ignored name column whose last character
is half of a surrogate pair, as after truncation to a column width. The row after each belongs to another patient with
diagnosis Z992. In the control, the name is complete. The published total at Z992 must be that of those 468 patients.
"""

import math
import sys

sys.dont_write_bytecode = True
from harness import run_main
from sensitivity import measure_category, run_statistics_round

VISIT_COUNT = 468
# A negative row has two equal values, which share the norm that the two size bins leave.
RECORD_VALUE = math.sqrt((1 - 2 * 0.2**2) / 2) / (1 + 1 / 1024 + 1 / 128)


def build_file(visit_count, name):
    lines = ["mrn,diagnosis,readmitted,name"]
    lines += [f"{1000 + index},A{index % 10},{int(index % 7 == 0)},Lee" for index in range(20000)]
    for visit in range(visit_count):
        lines += [f"7,N186,1,{name}", f"{100000 + visit},Z992,0,Lee"]
    return ("\ufeff" + "\n".join(lines) + "\n").encode("utf-16-le", "surrogatepass")


def run_scenario(product, work_directory, is_control):
    name = "Taro \U00020bb7" if is_control else "Taro \ud842"
    federation = run_statistics_round(product, work_directory, build_file(VISIT_COUNT, name), build_file(0, name))
    print(
        *[line for line in federation.read_log("north-site-0").splitlines() if "- north-site-0 " in line][:2],
        sep="\n",
    )
    total, deviation = measure_category(federation, "z992")
    shift = total - VISIT_COUNT * RECORD_VALUE
    return (
        abs(shift) <= 1 + 5 * deviation,
        (
            f"at epsilon 3, one patient's lines move the published total by {shift:.1f} B "
            f"(limit 1 B, noise deviation {deviation:.1f} B)"
        ),
    )


run_main(run_scenario)
