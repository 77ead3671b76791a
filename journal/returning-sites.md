# Sites that return together

A round in which a third of the sites restarted took 5.1 s instead of [2.0 to 4.3](testing-standbys.md). A site was awaited from its first heartbeat on: the spec waited up to 3 s for its check-in, and the seal for its whole
start-up and training. With 10 minutes of training, one hospital that returns halfway would add 5 minutes.

| Option | Verdict |
| --- | --- |
| Admit no site after the spec | Rejected: a region's spec needs only 8 check-ins, and a failover delays the others. |
| Await only the sites that the spec counts | Rejected for the same reason. |
| A site that was absent for 30 s stays silent until it asks for a grant | It may still join, and the floor's rules still await it. But with long rounds back to back, each dropout returns just after the next spec, and could lose a race on a saturated machine. |
| The same, unless it checks in within a fifth of the previous round's time | Chosen: `ReturningSites`. Such a late start delays the round by at most that fifth. |

A site that asks for its grant just before the seal still delays the round by its upload. A new leader has forgotten who was absent, and awaits everyone that it hears.
