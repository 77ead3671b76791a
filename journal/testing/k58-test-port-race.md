# A replication test could not listen on its port

**Found by** a model that ran CI on a fresh clone: `RandomFaultTest` could not listen on port 61658.

**Cause.** `TestCluster` probed a port on 127.0.0.1, closed the probe, and gave the number to a replica. Eight test JVMs walked the same 4,500 ports, so another could take it in between.
That collision was not seen again; the race is read from the code. With a wider ephemeral range, an outgoing connection could take the port too.

**Fix.** Each test JVM listens on its own loopback address, which follows from its process id. Outgoing connections use 127.0.0.1, so nothing else can hold one of its ports. Binding port 0
would have needed a product method that only tests use.

`FreePorts` does not have this race: it keeps a socket bound for each block of ports that it hands out. `bench` probes without a reservation, but its tests run in one JVM.

**Test.** `TestClusterTest` takes the port number on 127.0.0.1 between the probe and the bind.
