# Grants on the subscription

## Problem

`overload.json` took 60 to 120 s a round. A grant was a call of its own, with a commit. It was denied whenever the region's lease had expired on its way, and the site then polled.
So the work for a site grew with the round's length, which grew with that work.

A CPU profile of 6 regions of 139 (`3dfdb2ab`, async-profiler, 3 cores shared with other builds, round 2) was flat: 47 ms for each contribution at the sites, 28 at the regions,
15 at the national replicas and 12 at the key holders. Public-key work was about 8 ms of that. The rest was messages, thread hand-offs and compilation.

| For one contribution, from the code | Before | After |
| --- | --- | --- |
| The site's calls | Download, Reserve, Upload, and a RequestGrant for each denial and expiry | Download, Reserve, Upload |
| Probes while a call waits | Every replica, after 0.7 s and then 1 to 5 times a second | After 3, 6 and 12 s, unless the connection is silent |
| Reports outside the heartbeats | Built, budget, finished, check-in | Request, built, check-in; one more for each expired grant |
| Regional commands | Reserve, accept, and a grant for each request that passed its first check | Reserve, accept, grant |
| The region's calls and reports to the national tier | Headers, receipts, and a report for each built and each accepted site | Headers and receipts |
| Public-key operations | Site: 7 encapsulations, 7 verified keys, 1 signature. Region and national leader: 1 verification each. Each holder: 1 verification, 1 decapsulation. | The same |

## Options

| Option | Verdict |
| --- | --- |
| Keep the call, and let it wait at the region | Rejected on paper: a call in progress has a timer at both ends every 200 ms, a liveness frame every 400 ms, and probes. Waiting would still cost by the second. |
| Push every renewed lease to every waiting site | Rejected on paper: 4 messages a second for each site. |
| The request in the heartbeats, the grant in the acknowledgements, and one push when a denied request can be granted | Chosen. It is the mechanism of the region's lease, and `grant.pml` already allowed any delay. |
| Renew without any commit | Rejected: after a majority's disks hang, the leader would renew for the 10 s that it needs to notice. |
| Renew while any entry was committed in the last 1.8 s | Chosen. Under load that always holds. Otherwise one commit serves all waiting sites. |
| Commit the grantees with the spec | Not built: `status` and the count of wasted rounds need to know who may have paid. |
| Estimate the clock offset from the fastest recent report, to regain the uplink's delay | Not built: a suspended machine would invalidate the estimate. |

The request stays in the report until the release's fixed time has passed, since an earlier withdrawal would show when the payload was complete.

## Other work that grew with the delay

| Cause | Change |
| --- | --- |
| A site's search for a standby began as soon as it announced a shorter interval than its last, and opened a TLS context for each poll: 8% of the sites' CPU in one profile | It counts from the unanswered report, and keeps its channels. |
| An acknowledgement that took 0.7 s started probes of all replicas | The limit is 3 times the recent delay, up to 2 s. |
| Every site redialled a killed replica for as long as it was down | A channel without calls becomes idle. |
| Each evaluation of a region's policy parsed every site's header: 28% of its leader loop | The rounds are cached. |

## Measured

`overload.json`, and slices of it, on an otherwise idle 32-core AMD EPYC machine with a disk. The processes started on all cores with `-XX:ActiveProcessorCount=14`, and were pinned to 14 as round 1 opened.
The slices ran once each on `697a7671`, and the whole on `f6ee90f3`. Both include other work on the sites' and regions' CPU, so no gain is that of one change. Every round had every site.

| Sites | Rounds 1, 2 and 3, s | Sites a second in round 1; in round 3 | CPU of all nodes for a contribution, ms |
| --- | --- | --- | --- |
| 556 | 4.8, 2.9, 2.5 | 116; 222 | 75 |
| 1,251 | 10.4, 6.9, 5.8 | 121; 215 | 77 |
| 1,946 | 14.5, 10.0, 9.7 | 135; 201 | 75 |
| 5,004 | 61.6, 38.8, 25.2 | 81; 198 | 107 |
| 5,004 | 86.0, 37.8, 31.4 | 58; 159 | 122 |
| 5,004 | 57.6, 31.3, 24.4 | 87; 205 | 96 |

Before, the rounds took about 120, 65 and 60 s. The target of 30 s is missed. The cores are nearly saturated from 556 sites on. At 3.5 times that, round 3 keeps 90% of the peak and round 1 improves.
At 4 times 1,251 sites, round 3 keeps 72 to 92% of the peak, and round 1 only 43 to 64%. There, sites still waited over 10 s for grants, mostly for the lease, and once because regional disks seemed hung.
The likely cause is that the national leader's few threads get no more of a core than each of hundreds of compiling and building ones; the full size has no profile. Running `bench`'s sites at a lower priority was rejected, since it changes the workload and not the product.

In the last round of the slice above, a contribution now costs about 28 ms at the sites and 16 at its region, in one profiled process of each.

**Two of the three whole runs each reported one `ungranted_release`,** at 2,021 and 2,095 ms. The site checks its grant after it has taken the entry's time, so it had a valid one. Two races can explain the report; the histories were not kept to tell which.
A renewal whose report was delayed can expire before the grant that the site still uses, and the checker counts from the last arrival. Or a renewal arrives between the entry's time and the check.
A region now never shortens a grant, and the site checks on both sides of that time. The checker's limit is unchanged. The whole workload was not run again.

## A dropout in mid-upload

On 97 machines, one round of `main.json` sealed its largest region at 9.3 s, although the last receipt was at 7.7 s. A straggler had dropped out at about 4.5 s, and its timeout had
grown by the paced interval of 1.5 s that it had announced. That margin is for a site that notices an outage only at its next heartbeat. One that uploads notices at once, so it now loses up to 1.5 s of it.
Dropping the whole interval was rejected: with 8 s, a site whose upload waits for the region would look silent.

**After the fixes,** three runs of `overload.json` at `880f5029` had every site and no violation: 83, 75 and 40 s; 62, 41 and 38 s; 51, 29 and 26 s. The machine's cores waited 558, 260 and 18 s for their host.
