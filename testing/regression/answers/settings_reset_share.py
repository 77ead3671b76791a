"""A roster that changes only the deadline must not give `main` the share that another task has reserved.

--variant lowered: roster 2 has lowered `privacy.share` to 0.5. --variant initial: it was 0.5 from the start, so each
policy.toml has it too. The last settings file omits `privacy.share`; the control's repeats it.
"""

from answer_federation import AnswerFederation

from harness.scenario import log_message, require_condition, run_scenario, wait_until

RECORDS = '[records]\npatient_id = "mrn"\nlabel = "readmitted"\ncategorical = ["ward"]\n'
SHARE_LINE = "share = 0.5\n"
TASK = f'id = "second"\n[privacy]\nshare = 0.5\nplanned_rounds = 4\n{RECORDS}'


def check_shares(arguments, work_directory):
    federation = AnswerFederation(arguments.product, work_directory)
    rows = [["mrn", "ward", "readmitted"]] + [[1 + row, f"ward{row % 5}", row % 2] for row in range(2000)]
    share_line = SHARE_LINE if arguments.variant == "initial" else ""
    tables = f'[model]\ndimension = 4096\n[privacy]\n{share_line}unit = "patient"\nplanned_rounds = 4\n{RECORDS}'
    federation.create_from_exports([rows] * 8, tables, 'period = "0s"\nstart_paused = true')
    federation.join_task("second", 0.5)
    federation.start_and_wait()

    without_share = (work_directory / "federation.toml").read_text().replace(SHARE_LINE, "")
    with_share = without_share.replace("[privacy]\n", f"[privacy]\n{SHARE_LINE}")
    if arguments.variant == "lowered":
        path = federation.write_file("lowered.toml", with_share)
        require_condition(federation.publish_roster("--settings", path), "roster 2 is refused")
    federation.run_checked("task", "add", federation.directory, federation.write_file("second.toml", TASK))

    later = (with_share if arguments.control else without_share).replace(
        "[schedule]\n", '[schedule]\ndeadline = "10m"\n'
    )
    output = federation.publish_roster("--settings", federation.write_file("later.toml", later))
    if output is None:
        return not arguments.control, "the roster is refused"
    log_message(f"the last roster:\n{output}")
    federation.run_checked("resume", federation.directory)
    wait_until(lambda: all(task["state"] != "running" for task in federation.get_tasks().values()), 100, 2)
    log_message("\n" + federation.run_command("status", federation.directory).stdout.split("\nGROUP")[0])
    counts = {task_id: task["latest_version"] for task_id, task in federation.get_tasks().items()}
    return counts == {"main": 4, "second": 4}, f"versions saved of 4 planned each: {counts}"


run_scenario(
    check_shares,
    600,
    lambda parser: parser.add_argument("--variant", choices=["lowered", "initial"], default="lowered"),
)
