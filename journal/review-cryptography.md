# Review of the cryptography, the privacy code and our use of libraries

A model that had written none of the code read it against the protocol, privacy, masking and threat-model pages. This is
not an outside cryptographic review, and it did not repeat the lattice estimate.

Ratis 3.3.1 was compared with its source, on the paths that vote, append, commit and flush. No sources jar of BouncyCastle
1.87 was available, so its X-Wing path and gRPC's TLS handler were read as bytecode. Netty's resumption hook was read in
its source. SQLite's behaviour was tested.

## Fixed

| Finding | Consequence | Fix | Test |
| --- | --- | --- | --- |
| A key holder drew every round key from one AES-CTR stream, whose key lived as long as the process. | Erasure was void. The memory of 5 holders, taken at any later time, gave every round key since their start, and with recorded payloads each site's release. | `SecureRandom` for each key | `ArchitectureTest` forbids the stream in that module |
| SQLite recovers a commit that a killed process wrote and did not fsync. | The restarted site sent that release, and a power loss could then remove its record (P4). Only the region's copy of the header remained. | A checkpoint at each start | `LedgerTest` |
| A resumed TLS 1.3 session skips the trust manager. | A removed certificate passed the handshake. A gRPC server checks each call, but a gRPC client accepted a revoked server. | Netty's resumption hook for the replicas' transport; no resumption by gRPC clients | `SessionResumptionTest` |
| A site verified its highest header even if its ledger covered it. | Removed and enrolled again with new keys, it declined every round for ever. | Only a header to be adopted is verified | `SiteStateMachineTest` |

The last three tests failed before their fixes. A wrong guess: the hook alone seemed to fix resumption, and the first
test passed. But gRPC builds its handler from a bare engine, which never calls the hook.

## The checker's allowances for external faults

| Allowance | Verdict | Now |
| --- | --- | --- |
| A listed release is missing after its host restarted | Weaker: that version's aggregate was not checked, and the run passed. | The run fails with `incomplete_history`. So does a missing spec. |
| A national disk could not be scanned | Weaker: any I/O error counted as a copy, even without a fault. A run that scanned no disk passed. | Three attempts. It counts only during a recorded outage, and the last scan must confirm a copy. |
| The resend limit after a power loss | Justified, since prefixes are not fsynced. But it also covered the following round, and had no test. | Only if half of the replicas were also down in that round. |

`PlantedBugTest` has a case for each. One gap remains: while a national host is cut off, its copy is assumed and not seen.

## Open

`enrol install` writes the roster's limits into a missing `policy.toml` whenever the directory has no roster yet, even beside
a ledger. A hospital that moves `data` to a new machine and forgets its stricter policy file silently gets the
consortium's cap. It should refuse, and ask for that file. This was found by reading, and is not fixed.

## Documented, not changed

- A stolen signing key, even once revoked, can end a site's participation by signing a high spend. It cannot lower one.
- A hospital that enrols under a new id starts a new budget. Nothing in the roster links the two ids.
- A site that returns after a removal with new keys and no ledger declines every round.
- A certificate's expiry is checked at full handshakes, not on an open gRPC connection.

## Noted only

- `roster keygen` and `enrol` do not fsync new key files. A power loss seconds later means running them again.
- A replica reopens a partial payload for each chunk. Linux can forget a write-back error if it evicts the inode
  meanwhile; the hash check on a later read then finds the damage.

## Checked without a finding

- **Sampler.** The proof's steps, the 63-bit bounds at `sigma = 2^26`, the alias table's ties, and the SIMD path's bound
  `gamma <= (W - 1) W (b + 1) / sigma^2`. The sampler, mask and packing tests also pass with `-XX:UseAVX=2` and with
  `-XX:MaxVectorSize=16`.
- **Accounting.** The cost rounds up and the cap down. The integer norm check bounds the sensitivity. A roster or a spec
  cannot raise a cost past the site's policy.
- **Mask and shares.** Exactness of the NTT in doubles, uniformity of `a`, the truncated last group, and shares as seeds.
- **HPKE and signatures.** The 64-byte seed feeds both halves of X-Wing. Each signed document has its own domain.
- **Key holders.** One spec and one manifest for each key, also across a roster change or a restart.
- **Ratis.** A follower's commit index, the lowered match index, appends that race with votes, the read index, the
  directory fsync in the flush hook, and the recovery of emptied metadata under the fence.
