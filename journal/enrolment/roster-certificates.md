# One way to activate a roster

**Problem.** The root's signature also fits a draft. Nodes guessed which roster was published from eight states (installed, urgent, pending, deferred and others), and five
expected-to-fail tests showed a draft taking effect or a change refusing a paid round. `roster publish` could not repair a national group without a leader.

**Options.** They were compared on paper; only the last was built.

| Certificate | Why not |
| --- | --- |
| A national majority signs, and 5 key holders store | Two collections of signatures. A group without a majority needs a second, root-signed kind, which every verifier must also know. |
| The leader asks the key holders | One dishonest replica could have any draft certified. |
| The operator asks the key holders | Chosen. It needs no leader, and an emergency is one root-signed flag in the roster. |

A holder signs one roster of each version, and keeps the revocations of a roster that it has signed. Two sets of 5 share an honest holder, so each version has one certificate and no revocation is undone.
`RosterVotesTest` checks that on 60 seeded histories over a tree of 14 rosters with 2 dishonest holders, and finds each of three planted bugs.

A node keeps two rosters: the active one and the highest published one. The second contributes only its revocations, so they act at once while the round keeps its roster. No separate file is needed.

**Trade-offs.** The certificate does not name a first round: that a published roster is active is a server's word. A dishonest server can therefore refuse a round early, which it could do anyway.
A publication that stops halfway uses up its version at the holders that signed, so the command first checks the rules and that a leader exists.

**Wrong guesses.**

- Enforcing revocations at the TLS handshake seemed enough. But dishonest aggregators could leave the roster pending forever, and keep listing a revoked site. Holders now refuse keys for further rounds.
- A node that starts with only an installed roster was to yield to any certified one. A replayed old roster would then bring back replaced keys, so it steps back by one version at most.
- The operator was to send the roster to regional replicas. They accept no message above 272 KiB, so a roster above 256 KiB is only announced, and they fetch it.
  Announcing alone failed when the only national replica moved: the regions knew no address to fetch from.
- Roster 1 needs no certificate. So just after an upgrade, one wiped replica with roster 1 took every node back from its uncertified roster 2, and the federation hung.
  A roster that an earlier release stored as active is now not provisional.
- `roster publish` read the rosters once before its last call. A renewal of the only national replica that became active in between made it fail, so it now follows them during that call.
