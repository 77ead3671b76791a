# Sites that return together

A round in which a third of the sites restarted took 5.1 s instead of [2.0 to 4.3](../reviews/testing-standbys.md). A site was awaited from its first heartbeat on: the spec waited up to 3 s for its check-in, and the seal for its whole
start-up and training. With 10 minutes of training, one hospital that returns halfway would add 5 minutes.

| Option | Verdict |
| --- | --- |
| Admit no site after the spec | Rejected: a region's spec needs only 8 check-ins, and a failover delays the others. |
| Await only the sites that the spec counts | Rejected for the same reason. |
| A site that was absent for 30 s stays silent until it asks for a grant | It may still join, and the floor's rules still await it. But with long rounds back to back, each dropout returns just after the next spec, and could lose a race on a saturated machine. |
| The same, unless it checks in within a fifth of the previous round's time | Chosen: `ReturningSites`. Such a late start delays the round by at most that fifth. |

A site that asks for its grant just before the seal still delays the round by its upload. A new leader has forgotten who was absent, and awaits everyone that it hears.

## Measured

`site-outage.json` ran once on `f6ee90f3`, on 32 cores at a load of 40 to 80. The round in which the crashed sites restarted took 4.2 s, without them, after rounds of 2.7 and 3.3 s. Their cold JVMs shared its cores, and its median release came 0.1 to 0.4 s later.
The round after their return from a network outage took 2.9 s with all 140 sites, after rounds of 2.2 and 3.0 s with 94. So the limit of 20% is not shown for a restart; that needs separate machines.
