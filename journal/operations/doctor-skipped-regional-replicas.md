# `doctor` passed a national replica that reached no region

**Found by** a model tester, in a first deployment whose regions did not admit the national replicas.

**Symptom.** No version was served, and `doctor` exited with 0.

**Cause.** Its list of connections predated the national tier's calls to regions, the operator's `status`, and the forwarding between regional peers.

**Fix.** `NetworkChecks.isDialed` follows the table in the deployment guide.

**Cost.** At a national replica or the operator, `doctor` prints a line for each regional replica, and fails while one is down.

**Test.** `EnrolmentInputTest.doctorChecksTheApiPortOfRegionalReplicas`.
