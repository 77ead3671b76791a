# A key holder that missed a national renewal never rejoined

**Found by** a model tester. Two holders were stopped while the national replicas renewed their keys and deleted the old ones. Both stayed on roster 1, and once a third holder stopped, every round was refused.

**Cause.** A holder dials nobody, and admitted only the certificates of its own roster. No node had those keys any more. A wiped holder, or the replacement of all national machines, has the same effect.

**Fix.** The root also signs an excerpt of each roster: its name, version, root key rotations and national replicas. After a failed authentication, a national replica presents it in an extension of a second certificate. The holder's handshake admits the leaf if an excerpt newer than its roster lists it. That caller may only read the status and send the roster.

**Rejected.** `SetRoster` from any client would let anyone make a holder buffer 64 MiB for each call. Holders that dial need new firewall rules. The whole roster, up to 4 MB, does not fit in a handshake. A signature by the old key covers no replaced machine, and would let a stolen key name its successor.

**Cost.** About 1 KB in each roster. An unknown client can make a holder verify one signature in a handshake, and one for each root key rotation that it claims, of at most 100.

**What remains.** A roster that an earlier release signed has no excerpt. A holder that is already behind rejoins with the next roster, or after `enrol install`.

**Tests.** The two key holder tests in `RosterChangesTest`.
