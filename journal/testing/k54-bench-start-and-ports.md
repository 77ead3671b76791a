# K54: `bench` failed on a slow start, and tests collided on ports

**Found by** model testers, at a load of 260 to 400, and with a wider ephemeral port range.

**Cause.** The runner gave its processes 60 s plus a share for each core, as if it had the machine to itself. `FreePorts` assumed that ephemeral ports start at 32768.

**Fix.** A start may take 10 minutes; a process that exits still fails the run at once. The limits on rounds and on a group's health after the last round are unchanged.
Where a port lies in the ephemeral range, `FreePorts` also binds it on 127.0.0.2, and Linux then gives it to no outgoing connection.
Choosing ports outside the range was rejected, since the range may cover them all. A local `bench` run already listens on a random loopback address of its own.

**Cost.** A start that hangs is reported after 10 minutes. Up to 512 descriptors, only with a wider range.

**Test.** `FreePortsTest`, which can fail only with a wider range. The start's timeout has no automated test, since one would wait for over a minute.
