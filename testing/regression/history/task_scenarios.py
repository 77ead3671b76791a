"""A scenario in which operators add, pause and close tasks of every kind during faults."""

import json
import random
import sys
import time

import faults
from observe import compute_hash
from scenarios import join_threads, register_scenario, start_faults, start_thread, wait_for_progress

from cluster import RECORDS_TABLE, ROUND_WINDOW, wait_until

SHARES = {"own": 0.04, "risk": 0.03, "query": 0.02, "evaluation": 0.02}
PLANNED_ROUNDS = {"own": 5, "risk": 3, "query": 1, "evaluation": 1}
FAULT_WEIGHTS = {
    **{
        fault: weight
        for fault, weight in faults.FAULT_WEIGHTS.items()
        if fault not in (faults.run_operator_action, faults.download_model)
    },
    faults.lose_ledger: 8,
    faults.kill_site_at_release: 4,
}


def write_rules(cluster):
    """Every site joins every task, except that the last site joins no query."""
    trainer = (
        f'{{ command = [{json.dumps(sys.executable)}, "-SI", "trainer.py"], directory = "{cluster.work}/trainer",'
        f' trial_model = "{cluster.work}/initial.safetensors", sandbox = "none", environment = {{'
        f' SLOT_COUNT = "{cluster.slot_count}", ROUND_WINDOW = "{ROUND_WINDOW}", SITES = "{",".join(cluster.sites)}" }} }}'
    )
    for site in cluster.sites:
        with open(cluster.root / "nodes" / site / "policy.toml", "a") as file:
            file.write(f'[tasks."own-*"]\nshare = 1\ntrainer = {trainer}\n')
            file.writelines(
                f'[tasks."{kind}-*"]\nshare = {SHARES[kind]}\n'
                for kind in ["risk", "evaluation"] + ["query"] * (site != cluster.sites[-1])
            )
    cluster.record("rule_missing", site=cluster.sites[-1], prefix="query-")


def list_offered_tasks(cluster):
    return [event["task"] for event in list(cluster.events) if event["kind"] == "task_offered"]


def list_served_tasks(cluster, *prefixes):
    versions = list(cluster.observer.versions.values())
    return sorted({version["task"] for version in versions if version["task"].startswith(prefixes)})


def add_task(cluster, rng, kind, share=None):
    """Adds a task. A one-round task's command is repeated, and twice at once, as after a lost answer."""
    task, share = f"{kind}-{rng.getrandbits(32):x}", share or SHARES[kind]
    file, options = cluster.work / f"{task}.toml", ["--id", task, "--share", share, "--yes", "--json", "--wait", 25]
    if kind == "query":
        file.write_text(
            f'group_by = {{ column = "site", values = {json.dumps(cluster.sites)} }}\n'
            'statistics = [{ type = "count" }, { type = "mean", column = "stay", min = 0, max = 8 }]\n'
        )
        arguments = ["query", cluster.root, file, *options]
    elif kind == "evaluation":
        if not (sources := list_served_tasks(cluster, "risk-")):
            return
        arguments = ["evaluate", cluster.root, 0, "--task", rng.choice(sources), "--all-records", "--record-limit", 1]
        arguments += options
    else:
        model = f'[model]\ninitial = "initial.safetensors"\nclip_norm = 1\nserver_rate = {len(cluster.sites)}\n'
        file.write_text(
            f'id = "{task}"\n[privacy]\nshare = {share}\nplanned_rounds = {PLANNED_ROUNDS[kind]}\n'
            + (model if kind == "own" else RECORDS_TABLE)
        )
        arguments = ["task", "add", cluster.root, file]
    cluster.record("task_offered", task=task, share=share, planned_rounds=PLANNED_ROUNDS[kind])

    def run_addition():
        start = cluster.get_time()
        status, output = cluster.run_command(*arguments)
        if not status:
            cluster.record("task_added", task=task, start=start)
        if not status and PLANNED_ROUNDS[kind] == 1:
            result = json.loads(next(line for line in output.splitlines() if line.startswith("{")))
            cluster.record("task_result", task=task, start=start, node="command", status=200, result=result)

    if PLANNED_ROUNDS[kind] == 1:
        join_threads([start_thread(cluster, run_addition) for _ in range(rng.randint(1, 2))])
    run_addition()


def change_task(cluster, task, action):
    start = cluster.get_time()
    status = cluster.run_command("task", action, cluster.root, task)[0]
    cluster.record("task_changed", task=task, action=action, start=start, status=status)
    return not status


def operate_tasks(cluster, rng, end):
    """Adds a task of each kind in turn, and pauses or closes some while they run."""
    kinds = list(SHARES)
    while cluster.get_time() < end:
        known = set(list_served_tasks(cluster, *kinds))
        addition = start_thread(cluster, add_task, cluster, random.Random(rng.random()), kinds[0])
        kinds = kinds[1:] + kinds[:1]
        wait_until(lambda: set(list_served_tasks(cluster, *kinds)) - known or not addition.is_alive(), 60)
        time.sleep(rng.uniform(0, 4))
        task = rng.choice(sorted(set(list_served_tasks(cluster, *kinds)) - known) or ["main"])
        action = rng.choice(["pause", "close", None, None])
        if action == "pause":
            change_task(cluster, task, "pause")
            time.sleep(rng.uniform(4, 12))
            wait_until(lambda: change_task(cluster, task, "resume"), 40, 1)
        elif action == "close" and task != "main":
            change_task(cluster, task, "close")
        addition.join(15)
        time.sleep(rng.uniform(10, 25))  # Otherwise every round is the first of a new task.


def read_task(cluster):
    node, tasks = random.choice(cluster.replicas), list_offered_tasks(cluster)
    task, start = random.choice(["main", *tasks, *tasks[-3:] * 4]), cluster.get_time()
    if task.startswith(("query", "evaluation")) and random.random() < 0.6:
        status, body, _ = cluster.send_read(node, f"/v1/tasks/{task}/result", 20)
        result = json.loads(body) if status == 200 else None
        cluster.record("task_result", task=task, start=start, node=node.name, status=status, result=result)
        return
    selector = random.choice(["latest", "latest", random.randint(0, 3)])
    status, body, _ = cluster.send_read(node, f"/v1/tasks/{task}/models/{selector}/record", 20)
    cluster.record(
        "task_read", task=task, start=start, node=node.name, selector=selector, status=status, hash=compute_hash(body)
    )


def read_task_with_python_client(cluster):
    package, task = cluster.observer.client_package, random.choice(list_served_tasks(cluster, "") or ["main"])
    endpoints = [f"http://127.0.0.1:{node.http_port}" for node in random.sample(cluster.replicas, 3)]
    fields = {"task": task, "start": cluster.get_time(), "node": "python"}
    try:
        reader = package.ModelReader(
            endpoints, cluster.work / f"{task}.db", task=task, root_public_key=cluster.root_key, timeout=5
        )
        description = reader.get_latest_version().description
        cluster.record("task_read", selector="latest", status=200, hash=description["hash"], **fields)
    except package.ReadError as error:
        if "ForkError" in repr(error):
            cluster.record("problem", rule="R6 client_went_back", detail=f"{task}: {error!r}")


def update_dimensions(cluster):
    status, body, _ = cluster.send_read(random.choice(cluster.replicas), "/v1/tasks", 5)
    cluster.observer.dimensions.update(task["dimension"] for task in (json.loads(body) if status == 200 else ()))


def record_task_list(cluster):
    """Returns the free share."""
    start = cluster.get_time()
    status, output = cluster.run_command("task", "list", cluster.root, "--json")
    if status:
        raise RuntimeError(output)
    tasks = json.loads(output)
    cluster.record("task_list", start=start, tasks=tasks)
    return 1 - sum(task["committed_share"] for task in tasks)


@register_scenario("tasks", unit="patient", main_share=0.2, planned_rounds=400, deadline_s=40, grace_s=20)
def run_tasks(cluster, rng, end):
    """Two operators use tasks during 1 to 4 overlapping faults. Then two additions compete for the free share."""
    write_rules(cluster)
    jobs = [(0.1, read_task)] * 3 + [(0.5, update_dimensions)]
    for interval, job in jobs + [(0.7, read_task_with_python_client)] * bool(cluster.observer.client_package):
        cluster.observer.start_job(interval, job, cluster)
    operators = [start_thread(cluster, operate_tasks, cluster, random.Random(rng.random()), end) for _ in range(2)]
    while cluster.get_time() < end:
        join_threads(start_faults(cluster, rng, rng.randint(1, 4), FAULT_WEIGHTS))
        if not wait_for_progress(cluster, "tasks"):
            return
    join_threads(operators)
    share = round(0.99 * record_task_list(cluster), 4)
    if share > 0.001:
        join_threads(
            [start_thread(cluster, add_task, cluster, random.Random(rng.random()), "own", share) for _ in "12"]
        )
    wait_for_progress(cluster, "after the last additions", round_count=14)
    record_task_list(cluster)
