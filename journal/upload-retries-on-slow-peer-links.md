# Uploads are retried when a region's replicas are linked at 2 Mbit/s

**Found by** a model, in one run. Uploads were retried, so paid sites can miss the deadline.

It is open. It was not reproduced, and its cause is unknown, so no test shows it.
