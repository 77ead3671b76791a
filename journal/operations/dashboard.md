# A dashboard that says what is wrong

## Problem

An operator's trial found that two stopped regions of 36 read "collecting" below the fold, that no hospital was ever named, and that a paused replica's page looked live for 16 s.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the health rules live | One pure function of the status replies, for both `status` and the page | JavaScript in the page, as before. The two already disagreed. |
| How a site's contact reaches the page | The regional leader reads its failure detector when asked | Committing or forwarding contacts, which costs while nobody looks. The price is that a new leader knows only the last inclusion of a site that is offline. |
| How a missing hospital is found | From its connection and its last inclusion | From the rounds' lists of refused children. Those cover 32 rounds, and a refused round omits the silent sites. |
| Who waits for a hung server | One background poller | The viewers, under a lock. Each then waited up to the probe's timeout, and the page could not tell a slow peer from a stopped replica. |
| Updating the page | Patch only the nodes that differ | Replacing a table, which loses the focus and the selection each second once it shows ages. |

## The check at full size

One run in headless Chromium, with real nodes on 3 shared cores: 1,400 sites, 36 regions (8 of them with 3 replicas), 3 national replicas and 2,048 values.

| Step | Result |
| --- | --- |
| Two regions, one more replica and 5 of a region's 12 sites stopped; one site never started | Four lines at the top named them, and their regions came first. |
| 20 viewers, one of them a browser, and a paused key holder, for 25 s | No false notice. The slowest response took 278 ms, and each was 10 kB. |
| The serving replica paused | The notice and its links appeared after 3.9 s. |
| The browser closed | The replica closed 57 descriptors within 16 s. |
| A width of 360 pixels; the Tab key | No horizontal scrolling. The download, the search and both buttons worked or took the focus. |

## What a round waited for

Each group records its steps and its last child in its replicated state, from the times that its commands already carry. `status` joins the national record with that of the last region.
Timers in the leader's memory were rejected: they would lose the rounds with a failover, which are the slow ones. Of several omitted sites the record names the one that got furthest, which need not have fallen silent last.
