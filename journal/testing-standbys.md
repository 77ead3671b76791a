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
