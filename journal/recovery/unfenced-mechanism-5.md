# Key holders of 0.4.0 wasted paid rounds under mechanism 5

**Found by** a model tester, who upgraded every node but three key holders. The [final evaluation's fix](../models/k24-private-evaluation.md) had caused it, before its release.

**Symptom.** The holders issued keys, every site paid, and the round was refused. `status` did not call them outdated.

**Cause.** A new mechanism changes the protocol, but its version had stayed at 4. A key holder first sees the spec after the payment.

**Fix.** The API's protocol version is 5, so a missed node is refused before anything is paid. Asking only the key holders for their mechanisms would have left old regions and sites, whose refusals can make a paid round miss its floor.
The Raft port's protocol is unchanged.

**Cost.** Every node and the operator must be upgraded, also in a federation without an evaluation.

**What remains.** `audit` of 0.4.0 exits with 3 for an unknown mechanism, as 0.3.0's does for mechanism 4. A released program cannot be changed, and a new record format would stop every old reader too. The changelog has the upgrade step.

**Test.** `RpcServerTest.refusesClientOfProtocolVersion4`.
