# Testing the loss of a region

A model tester that wrote none of the standby's code added its faults to `bench`, the simulation and the history scenarios.

| Test | Result |
| --- | --- |
| Histories `standbys`, 2 seeds: regions killed, paused, isolated or cut from the national tier, briefly, for good, flapping, or two at once | 131 versions, each with all 30 sites |
| History `standbys_and_faults`: the same, with lost disks and ledgers | No violation |
| `bench campaign --outages`, seeds 5 to 16 | All passed |
| 256 simulated schedules with standbys, each ending with the loss of 1 or 2 of 3 regions in mid-round | No violation |

All ran on one machine of 32 cores, at a load of 40 to 100. The first three ran before the standby's last fixes.

## The simulation

- The first version lost a site in 4 of 200 schedules. A former standby stopped without telling its sites, whereas the product sends them a last view. The sites then asked it again while it was adopting
  the region anew, and its old round sent them to their dead home. The simulation now models the last view. The product has the same window for a site that misses that view. Such a site has not paid, so it is a dropout.
- A planted bug that dropped all of a region's receipts took 30 schedules to find, because the standby then has under 8 sites and refuses. One that dropped the committed list was not found in minutes, since the second list is normally the same.
  Each now drops one site, which is also the dangerous case, and is found within 10 schedules.
- A loss at a random time after the opening seldom came after a receipt. It now follows a random commit of the group.
- The simulation has no recovery of spend, so these schedules lose no ledger. The history scenario does.

## More than 4,000 sites in `bench`

A site took 5 file descriptors of the host's process, and with standbys at least 11, under a limit of 20,000.

| Option | Problem |
| --- | --- |
| One listener for all sites, told apart by the dialled loopback address | It must bind to every address. Two sockets a connection remain. |
| One listener a site, and the replica from the TLS name | 18,300 descriptors at 6,100 sites, before any second connection |
| The proxy in each sites' process | Its CPU time would count as the sites', and a kill would lose its counters. |
| One more proxy process for each further 500 sites | Chosen. A small run starts none. |

It ran with 1,100 sites, in 3 proxy processes, and a standby adopted a region of 275 in mid-round. It has not run with 6,100.

## A third of all sites offline

`workloads/site-outage.json` ran once, at a load of about 50. Every round was saved, and rounds with no outage took 2.0 to 4.3 s after the first.
The round in which 46 of 140 sites crashed took 5.1 s, and the rounds without them 1.8 to 3.7 s. After their return from a network outage a round took 2.3 s.
After their restart it took 5.1 s, and had 130 sites, with their cold JVMs on the same cores. That misses the target of 20%, and one run at this load cannot separate the causes.

## A review of the model and the oracle

A model that wrote neither compared `standby.cpp` and the simulation's oracle with the code.

- The oracle checked a summary's list in the national log, but not the bytes that leave. It now requires that each uploaded sum has the committed list.
- It skipped "not refused with enough receipts" in a round with a move, which the model checks. With that rule, seeds 122 and 1186 failed: a replaced group had learnt the new assignment number, and got receipts under it.
  The model lets only an assignee send. The product refused such a call in its handler, which the simulation lacks. The guard is now also in `AssignmentTransitions`.

A standby's wait for a site that it has never heard now follows the region's heartbeat interval: 3.25 s for 40 sites after a receipt, and still 7.25 s for 160.

## The outage cases

`testing/regression/outages/run_cases.py` at `3dfdb2ab`, once, on a shared 32-core machine at a load of 35 to 80. A healthy round took 11.0 to 11.5 s. All 15 rounds had 40 of 40 sites, and the audit passed.

| Case | Round, s | From the restart to the version, s |
| --- | --- | --- |
| A region is killed; still dead; has returned | 17.5; 11.0; 11.3 | |
| Half of the regions are partitioned | 12.3 | |
| A replica crashes during maintenance: national; regional | 17.0; 16.9 | 6.8; 6.7 |
| The national group is killed, and 2 restart | 17.5 | 7.2 |
| The leader is rolled back during maintenance: national; regional | 18.1; 17.9 | 7.8; 7.6 |
| 2 national replicas restart rolled back, and the intact one 30 s later | 46.0 | No answer before it; 5.7 after |
