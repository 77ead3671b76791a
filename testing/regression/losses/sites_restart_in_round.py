#!/usr/bin/env python3
"""S1, C6: a paid round is saved if all sites crash in it and are back well before the deadline.

Two regions of 8 sites, and a floor of 11. Once north has paid, all sites are killed. North's and one of south's
start again at once, and the other 7 start 16 s after the opening. South's sites need 3 to 6 s to train.
--control has the same crash, but sets schedule.site_timeout, which turns the heartbeat pacing off.
"""

import time

from loss_federation import Federation, build_toml

from harness.scenario import log_message, require_condition, require_within, run_scenario

DEADLINE_S, RESTART_AGE_S, MIN_REMAINING_S = 38, 16, 10


def run_test(arguments, work_directory):
    schedule = f'period = "0s"\ndeadline = "{DEADLINE_S}s"\ngrace = "5s"\n'
    schedule += 'site_timeout = "60s"' if arguments.control else ""
    federation = Federation(
        arguments.product, work_directory, build_toml({"north": (1, 8), "south": (1, 8)}, 1, schedule)
    )
    federation.update_policy(*federation.site_groups["sites-north"], training_duration="1s")
    for index, site_id in enumerate(federation.site_groups["sites-south"]):
        federation.update_policy(site_id, training_duration=f"{3 + index // 2}s")
    south_ids = federation.site_groups["sites-south"]
    federation.site_groups |= {"sites-south": south_ids[1:], "sites-early": south_ids[:1]}
    federation.start_all_nodes()
    round_number = federation.require_version(1)["round"] + 1
    require_within(lambda: len(federation.list_paying_sites(round_number)) >= 8, 60, "north's payments", 0.02)
    federation.kill_processes(*federation.site_groups)
    require_condition(len(federation.list_paying_sites(round_number)) == 8, "south paid before the crash")
    opening_time = federation.find_events("national-*", f"round {round_number}: opened")[0][0]
    federation.start_processes("sites-north", "sites-early")
    time.sleep(max(0, opening_time + RESTART_AGE_S - time.time()))
    federation.start_processes("sites-south")
    outcome = require_within(lambda: federation.find_outcome(round_number), DEADLINE_S + 20, "the end of the round")
    end_age_s = time.time() - opening_time
    starts = federation.find_events("sites-*", "started in region")
    require_condition(len(starts) == 32, "a site had not restarted when the round ended")
    return_age_s = starts[-1][0] - opening_time
    require_condition(DEADLINE_S - return_age_s >= MIN_REMAINING_S, f"the last site started at {return_age_s:.0f} s")
    for event_time, message in federation.find_events("sites-south", "still unpaid"):
        log_message(f"at {event_time - opening_time:.0f} s: {message}")
    return (
        "saved" in outcome,
        (
            f"all sites were back at {return_age_s:.0f} s of {DEADLINE_S} s, and "
            f"{len(federation.list_paying_sites(round_number))} paid; at {end_age_s:.0f} s: {outcome}"
        ),
    )


run_scenario(run_test, 400)
