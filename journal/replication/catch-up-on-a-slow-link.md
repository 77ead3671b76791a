# An emptied replica never caught up at 300 kB/s

**Found by** a model tester. The replica's reads of its peers' files timed out, and it stayed `starting`.

**Cause.** Concurrent reads shared the link, so each exceeded its timeout. A fetch also left its source for any other holder, although that one shared the bottleneck.

**Fix.** `ReadWindow` limits the bytes in flight from each peer, and follows the reads' duration. A fetch changes its source only for one that answers in under half the time.

**Cost.** The window starts at one chunk, so the first fetch from a peer needs a few more round trips.

**Tests.** `ReadWindowTest`. On the real programs, the emptied replica then caught up.
