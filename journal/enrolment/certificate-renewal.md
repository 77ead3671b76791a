# Renewing certificates without a restart

## Problem

With 3 key holders' certificates expired, every round was refused while all nodes reported ready. With the operator's expired, `status` called
every running server down and safe to restart. Only `doctor` knew of an expiry. A renewal cut the node off from the moment that the roster took
effect until its restart, and a roster could change only one replica of a group, although a group enrolled on one day expires on one day.

Switching keys in a running node is easy. The hard part is delivering the roster: TLS pins certificates through it, so the renewed node, which
still has the old roster, is refused by everyone who has the new one.

## Options

These were compared by reading the code; only the last was built.

1. **A node reissues its own certificate** under its pinned signing key. No roster changes, but a stolen key never expires.
2. **Servers accept the previous certificate,** for a time or only for roster calls. It adds a second class of caller to every server, must admit
   expired certificates, and does not help a site that was offline while all its replicas renewed.
3. **`enrol install` on each renewed node,** which watches the file. The node is cut off until its administrator acts. It is kept for the cases
   in which nobody can publish.
4. **The client tries each of its valid certificates** on a channel that permits only roster calls (chosen). Servers stay strict. The client
   accepts any replica's certificate there, because the root's signature authenticates a roster and the request holds only a version. Key holders dial
   nobody, so national replicas send them the roster; that channel accepts only the holder's listed certificate or the one that it renewed.

Option 4 runs only after an authentication failure. Polling with unlisted keys would cost handshakes for as long as a request waits to be signed.

A renewal request names the certificate that it replaces. That tells a renewal from a new machine, so the limit on changed replicas exempts it.

## Measurements

One machine, 14 processes, 22 members, a format-1 roster, 3,000 values, a period of 6 s; one run. The certificates of 3 key holders, a national
replica and a site expired while running. One roster then renewed all 22. The last logged fetch of it came 4.5 s after `roster publish`
returned, and the next version was saved, with all 8 sites, after 3.5 s. The region elected a new leader once.

## What else it needed

- **Open connections.** The API port checked expiry only in the handshake, so an expired node worked until some later reconnection. Both ends now
  check at each call.
- **"Down".** Only a refused connection counts, and a firewall can cause that too. So a server is safe to restart only if the others that answered
  suffice without it.
- **Format 1** pins only hashes. A handshake shows the certificate, and with it the expiry and the origin: only `init` issues certificates without
  an expiry. A first roster has one origin for all members. A site never connects to a key holder, so under a later format-1 roster it says "unknown".
- **Hosts with `_`.** gRPC parses a host as a URI authority, in the builder and in its resolver. Supporting `_` would need a resolver of our own,
  so such a name is refused before it is signed. A first rule also refused a final dot and a single label that starts with a digit; both work.

## What went wrong

The first version recovered the operator's roster only in `status` and the control commands. In a trial that replaced all keys from `init`, training
continued but `up` stopped printing rounds, because it polls with the operator's keys. `model get` had the same gap.
