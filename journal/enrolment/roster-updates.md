# Changing the roster of a running federation

## Problem

The roster was read once, at start-up, and `init` made every private key on one machine. A spec names its roster by hash and every role derives
the spec again from its own copy, so a node with another roster refuses the round. TLS pins certificates through the same roster, so a node with
an old one may be unable to reach anybody who has the new one.

## Options

These were compared by reading the code; only the third was built.

1. **Two rosters in each node:** TLS follows the newest at once, and a round is judged by the one that it names. Revocation is immediate. But a
   site or key holder that accepts whichever older roster a round names lets a cheating aggregator bring back revoked key holders, and a replica
   that joins in mid-round needs a roster that it never had.
2. **The roster in each group's log only.** No polling. But a group without a leader commits nothing, and that is when a machine is replaced: with
   one of 3 replicas dead, a restarted second one waits at the fence for a peer whose new address it cannot learn.
3. **One roster in each node, activated between rounds** (chosen). The national state lists committed rosters; the active one is the round's, or the
   last if no round is in progress. Only active rosters are served. So a higher roster proves that all rounds of lower ones have ended, and can be
   taken from any replica, fenced or not. No role needed a second roster, and the site's state machine kept its inputs.

The cost: a revocation waits for the round in progress, at most `deadline` plus `grace` and the unmasking. Installing the roster on one national
replica skips the wait and refuses that round.

## What the design had to add

- **A leader that its clients do not know.** `Poll` is leader-only. If a replaced replica wins the election, sites can poll nobody, so they would never
  see a view that names the new roster. The status reply used for leader discovery now carries the roster's version.
- **Lagging followers.** A new leader can apply an opening before its roster arrives. `RoundSpec.verify` would then give `INVALID_SPEC`, which is
  final and would reject an honest child; `Replica.getSpec` answers `BUSY` instead.
- **Renewed signing keys.** A region returns a site's highest header, signed with the old key, and the site would decline every round. The roster keeps
  a site's former keys for that one check. A stolen former key can only make the site spend less.
- **Open connections.** Raft connections were checked only at the handshake. Both ends now check again before each read, and an API channel dials
  again when its member's entry changes.
- **Moving a site** needs its highest header handed over. The national tier sees only the headers of delivered summaries, not every reserved one, so
  it cannot do that from its own state. A move is refused, against every earlier roster, since removing and adding the site would be the same move.

## What went wrong

Regional replicas first asked only the national tier, every 5 s. The test replaced all three national replicas within 7 s, and two regional followers
were left with a roster that listed no running national replica, while their leader had the new one. A follower that is down for a few weeks would
end the same way. Replicas now ask their own peers too.

The first run of the replacement test waited for ever on a healthy group: the test's operator still had roster 1 and dialled the replaced replica's old
address. A one-shot client has no poll from which to learn a roster, which is why the operator's commands fetch it first.

The test runs rounds without a break, so its regional log passed the snapshot threshold, and one follower stopped at index 2048 with a
`NullPointerException` inside Ratis. It had nothing to do with rosters: `SnapshotStorage` describes the race and avoids it.
