"""A region that is told to add another region's summary over a slow link is omitted, with all its receipts.

12 regions seal at the deadline, because each awaits one offline site. Their links to the national tier are fast enough
for all summaries. The links between regions are slow. --control rejects all connections between regions instead.
--variant fast leaves those links unlimited.
"""

import re
import subprocess
import time

from harness.federation import BaseFederation
from harness.scenario import log_message, require_condition, require_within, run_scenario

REGION_IDS, GROUP_ID = "abcdefghijkl", 20001
NATIONAL_RATE, REGIONAL_RATE = "12mbit", "64kbit"
DEADLINE_S, GRACE_S = 25, 30


def add_arguments(parser):
    parser.add_argument("--variant", choices=("slow", "fast"), default="slow")


def limit_links(federation, mode):
    commands = [
        "ip link set lo mtu 1500 gso_max_size 8000",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {NATIONAL_RATE} quantum 8000",
        f"tc class add dev lo parent 1: classid 1:3 htb rate {REGIONAL_RATE} quantum 8000",
    ]
    for command in commands:
        subprocess.run(command.split(), check=True)
    ports = ", ".join(str(federation.get_port(f"{region_id}-replica-0", "api")) for region_id in REGION_IDS)
    between_regions = f"meta l4proto tcp ct mark {GROUP_ID} ct original proto-dst {{ {ports} }}"
    rule = {
        "slow": f'{between_regions} ct direction reply ct reply bytes > 20000 meta length > 1000 meta priority set "1:3";',
        "rejected": f"{between_regions} tcp flags & rst == 0 reject with tcp reset;",
        "fast": "",
    }[mode]
    rules = f"""table inet links {{ chain classify {{ type filter hook output priority 0;
      meta skgid {GROUP_ID} ct state new ct mark set {GROUP_ID};
      ct mark {GROUP_ID} tcp dport {federation.get_port("national-0", "api")} meta length > 1000 meta priority set "1:2";
      {rule}
    }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_receipts(arguments, work_directory):
    regions = "".join(f'[[regions]]\nid = "{region_id}"\nreplicas = 1\nsites = 9\n' for region_id in REGION_IDS)
    federation = BaseFederation(
        arguments.product,
        work_directory,
        f'name = "check"\nrecord_count = 200\nnational.replicas = 1\nmodel.dimension = 200000\n'
        f'[schedule]\ndeadline = "{DEADLINE_S}s"\ngrace = "{GRACE_S}s"\nsite_timeout = "10m"\n'
        f'check_in_window = "3s"\nstart_paused = true\n{regions}',
    )
    federation.shares_cores = True
    site_ids = [site_id for site_id in federation.list_nodes("*-site-*") if not site_id.endswith("-8")]
    federation.update_policy(*site_ids, training_duration="2s")
    federation.site_groups = {f"sites-{index}": site_ids[index::3] for index in range(3)}
    limit_links(federation, "rejected" if arguments.control else arguments.variant)
    federation.start_processes("national-0", *federation.list_nodes("keyholder-*"), *federation.site_groups)
    federation.start_processes(
        *federation.list_nodes("*-replica-*"), prefix=("setpriv", f"--regid={GROUP_ID}", "--clear-groups")
    )
    federation.require_version(0)
    require_within(
        lambda: (
            sum(federation.read_log(name).count("started in region") for name in federation.site_groups)
            == len(site_ids)
        ),
        180,
        "the start of all sites",
    )
    time.sleep(5)
    federation.run_checked("resume", federation.directory)
    version = federation.wait_for_version(1, DEADLINE_S + GRACE_S + 30)
    for name in federation.list_nodes("*-replica-*") + ["national-0"]:
        for line in re.findall(
            r"(?m)^.*(?:Combine|added the|round 1: (?:refused|sealed|saved|left)).*", federation.read_log(name)
        ):
            log_message(line[:230])
    receipt_ids = {
        site_id
        for site_id in site_ids
        if any(
            f"{site_id} - round 1: release delivered" in federation.read_log(name) for name in federation.site_groups
        )
    }
    require_condition(len(receipt_ids) == len(site_ids), f"only {len(receipt_ids)} sites have a receipt")
    listed_ids = {contribution["site"] for contribution in version["contributions"]} if version else set()
    omitted_regions = sorted({site_id[0] for site_id in receipt_ids - listed_ids})
    log_message(*re.findall("left out .: .*", federation.run_command("status", federation.directory).stdout))
    return (
        listed_ids == receipt_ids,
        f"{len(receipt_ids)} sites paid and have a receipt; version 1 lists {len(listed_ids)}; omitted regions: {omitted_regions}",
    )


run_scenario(check_receipts, 400, add_arguments)
