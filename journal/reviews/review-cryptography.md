# Review of the cryptography, the privacy code and our use of libraries

A model that had written none of the code read it against the protocol, privacy, masking and threat-model pages. This is
not an outside cryptographic review, and it did not repeat the lattice estimate.

## First pass, up to commit 8c76f10

Ratis 3.3.1 was compared with its source, on the paths that vote, append, commit and flush. No sources jar of BouncyCastle
1.87 was available, so its X-Wing path and gRPC's TLS handler were read as bytecode. Netty's resumption hook was read in
its source. SQLite's behaviour was tested.

### Fixed

| Finding | Consequence | Fix | Test |
| --- | --- | --- | --- |
| A key holder drew every round key from one AES-CTR stream, whose key lived as long as the process. | Erasure was void. The memory of 5 holders, taken at any later time, gave every round key since their start, and with recorded payloads each site's release. | `SecureRandom` for each key | `ArchitectureTest` forbids the stream in that module |
| SQLite recovers a commit that a killed process wrote and did not fsync. | The restarted site sent that release, and a power loss could then remove its record (P4). Only the region's copy of the header remained. | A checkpoint at each start | `LedgerTest` |
| A resumed TLS 1.3 session skips the trust manager. | A removed certificate passed the handshake. A gRPC server checks each call, but a gRPC client accepted a revoked server. | Netty's resumption hook for the replicas' transport; no resumption by gRPC clients | `SessionResumptionTest` |
| A site verified its highest header even if its ledger covered it. | Removed and enrolled again with new keys, it declined every round for ever. | Only a header to be adopted is verified | `SiteStateMachineTest` |

The last three tests failed before their fixes. A wrong guess: the hook alone seemed to fix resumption, and the first
test passed. But gRPC builds its handler from a bare engine, which never calls the hook.

### The checker's allowances for external faults

| Allowance | Verdict | Now |
| --- | --- | --- |
| A listed release is missing after its host restarted | Weaker: that version's aggregate was not checked, and the run passed. | The run fails with `incomplete_history`. So does a missing spec. |
| A national disk could not be scanned | Weaker: any I/O error counted as a copy, even without a fault. A run that scanned no disk passed. | Three attempts. It counts only during a recorded outage, and the last scan must confirm a copy. |
| The resend limit after a power loss | Justified, since prefixes are not fsynced. But it also covered the following round, and had no test. | Only if half of the replicas were also down in that round. |

`PlantedBugTest` has a case for each. One gap remains: while a national host is cut off, its copy is assumed and not seen.

### Left open, and fixed later

- `enrol install` wrote the roster's limits into a missing `policy.toml` whenever the directory had no roster yet, even beside
  a ledger. A hospital that moved `data` to a new machine and forgot its stricter policy file silently got the consortium's cap.
- `roster keygen` and `enrol` did not fsync new key files.
- A replica reopened a partial payload for each chunk. Linux can forget a write-back error if it evicts the inode meanwhile.

### Documented, not changed

- A stolen signing key, even once revoked, can end a site's participation by signing a high spend. It cannot lower one.
- A hospital that enrols under a new id starts a new budget. Nothing in the roster links the two ids.
- A site that returns after a removal with new keys and no ledger declines every round.
- A certificate's expiry is checked at full handshakes, not on an open gRPC connection.

### Checked without a finding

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

## Second pass, from 8c76f10 to f1ebad3

Another model, which had written none of these changes, read them. It read every change to the main sources of `masking`, `privacy`
and `transport`, and the key holder in full. In the other modules it read the paths named below, the state transitions, the new calls'
authorization, enrolment and the JVM options. It did not read `bench`, `simulation`, `experiments`, the dashboard, most of the command
line, or most of the detection of silent sites. It compared the code with the quantization proof, and did not check the proof again.

It read the source of Ratis 3.3.1 for elections and appends, and of Netty 4.2.17 for the TLS engine and the cumulators. Of BoringSSL it
saw only excerpts around the key update. gRPC's sources jars could not be downloaded, so its bytecode had to show
that a server parses a stream's message on the thread that delivers it, and serializes a response before `onNext` returns. BouncyCastle's key
checks rest on `ShareSealingTest`. The ledger's use of SQLite has not changed.

### Fixed

| Finding | Consequence | Fix | Test |
| --- | --- | --- | --- |
| The fast failover calls `startLeaderElection`. Unlike Ratis's timer, that does not wait for a running append, and Ratis writes entries outside the lock that guards its role. | A follower became leader in the middle of an append. By the source, an append that stalls just before its write would then truncate the new leader's own entries (P1, P6). | The election starts under the lock that admits appends. | `ForcedElectionTest` |
| After a timeout, Ratis repeats such an election without a pre-vote. | A candidate that was cut off raised its term every 1.5 s, and would depose a healthy leader on its return. Each repeat also wrote `raft-meta` outside `ElectionGate`. | Its vote requests fail after 1 s, before Ratis's timeout, which makes it a follower. | `ForcedElectionTest` |
| BoringSSL does not update a TLS key by itself, and connections between replicas stay open. | One could pass the 2^24.5 records, 390 GB, that RFC 8446 allows an AES-GCM key. That erodes a margin of 2^-57; it is no practical attack. | A connection closes after 2^24 records. | `TlsSocketTest` |

Both election tests failed before the fixes. The first shows the election during the append, not the truncation: Ratis has no injection
point in that interval. The second fix depends on timing. A pause of 350 ms or more can still cause a repeat.

A wrong guess: the TLS test first waited for both ends to finish the handshake, and never ended. Without a client certificate, Netty's server
reports the end only when the first data arrives. Replicas are not affected, since they dial only to send a call.

### Checked without a finding

- **Reused arrays at a site.** Rounding overwrites every value and the padding before the noise, and a failed draw yields no payload.
  The model's array returns to the pool only after the trainer has returned. An update is spilled or consumed before its permit is released.
- **Quantization.** The order of rounding, noise and division; the largest step at both parities; the derivation of step and modulus
  by sites and key holders; the units of the norm check and of the server step.
- **Arithmetic.** The NTT omits its error term only for moduli of at most 21 bits, where a product is below 2^53. A fingerprint's sum is
  below 2^63. The masking and privacy tests pass with `-XX:UseAVX=2` and with `-XX:MaxVectorSize=16`.
- **Round keys.** X25519 clamps the zero scalar to 2^254, which maps exactly the points of low order to zero.
- **Forwarded shares.** A region forwards only after 8 acceptances, which are final. A holder sums only the manifest's shares and erases the rest.
- **Certificate cache.** It belongs to one immutable roster, and each check fetches the current roster.
- **Replicas' transport.** The certificate check after the handshake and for each frame, the limits on frames and queues, the
  engine's buffer sizes, and the release of buffers on a close.
- **Pooled chunks.** An upload's bytes are in the file before its array is released, and no array is released twice.
- **Checksums between replicas.** A follower accepts a CRC only if every byte has one origin, and that origin has matched the
  SHA-256. A deleted, resumed or mixed prefix gets a new origin and is hashed.
- **The log.** A batch is one entry, and its failure is retryable for each site. A follower acknowledges no uncommitted entry without its
  payload, unless every peer lacks it. Delayed commit index entries only postpone deletions and followers' commits.
- **`ledger --adopt`.** It needs the site's own signature and the directory's lock, and cannot lower the total or the round.

### Noted only

- A site's last update and release stay in its memory until the next round overwrites them. In a process with several sites, the arrays pass between them.
- Anyone who reaches a replica's port can displace its peers' unfinished handshakes with 32 newer connections. Open connections are not affected.
- gRPC connections have no record limit. A region sends about 7 MB a round on its own, so 390 GB takes over 50,000 rounds at 4,000,000 values.
- A replica accepts any certificate of its group from the peer that it dials. Raft calls check their recipient; payload pushes do not.
