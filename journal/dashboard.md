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
