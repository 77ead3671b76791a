#!/usr/bin/env python3
"""Usage: report_caveats.py PRODUCT [--control]

A site spends its whole budget with an own trainer and a training duration that it chose from its trial. It is then
stopped, trust_trainer_clipping is set to false and training_duration is set. `privacy report` must keep both caveats,
since they apply to the published release. The control leaves policy.toml unchanged. Needs NumPy and safetensors.
"""

from own_trainer import create_federation, start_federation

from harness.scenario import require_condition, run_scenario

SITE_ID = "north-site-0"


def run_test(arguments, work_directory):
    federation = create_federation(
        arguments.product, work_directory, ["mrn,code\n1,1\n2,2\n"] * 8, training_duration=None
    )
    start_federation(federation)
    federation.require_version(1, 300)
    federation.stop_processes(SITE_ID)
    require_condition(
        "own trainer" in federation.run_checked("privacy", "report", federation.get_node_directory(SITE_ID)),
        "the first report has no own-trainer caveat",
    )
    if not arguments.control:
        federation.update_policy(SITE_ID, trust_trainer_clipping=False, training_duration="30s")
    report = federation.run_checked("privacy", "report", federation.get_node_directory(SITE_ID))
    print(report.split("## A patient with")[0])
    has_trainer_caveat = "own trainer" in report
    denies_timing_leak = "so it reveals nothing of the records" in report
    return (
        has_trainer_caveat and not denies_timing_leak,
        f"own-trainer caveat: {has_trainer_caveat}; claims that timing revealed nothing: {denies_timing_leak}",
    )


run_scenario(run_test)
