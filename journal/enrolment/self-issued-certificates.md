# Nodes issue their own certificates

## Problem

A roster pinned each TLS certificate, which lasted 730 days. Every two years each of 6,100 hospitals and 913 other members had to make a request, and the offline root had to sign it. Members enrolled on one day expired on one day. Expiry had its own probe state, roster rule, emergency procedure, warnings and three regression cases.

## Options

| Option | Verdict |
| --- | --- |
| Certificates that never expire | No work, but a leaked TLS key is valid for ever. |
| An online authority at the national tier | A new key that can impersonate everyone, and a node that was off needs an unauthenticated path to it. |
| The node renews, and stores the certificate | Needs a writable directory. An operator, `doctor` and a backup job run without one, beside the node. |
| The Ed25519 key as the TLS key | Nothing to renew, but it puts the long-lived key into native memory. Not built. |
| A key in memory, certified by the signing key when a handshake needs it (chosen) | No file, timer or peer. Formats 1 to 4 already list the signing key, so nothing migrates. |

[The earlier entry](certificate-renewal.md) rejected this because a stolen key never expires. That remains the cost. Both keys were in one directory, so an expiry ended a theft after a year on average; now only a revocation does. Revocations therefore name the signing key. `enrol renew` stays as `enrol rekey`, since keys from `init` and leaked keys must still be replaced without an outage.

The validity extends 90 days to both sides of the issue. With a start at 1970, as before, only the peer of a slow clock would see the cause; now both ends refuse and name the clocks. Only a handshake checks the period on the API port, which removed the checks of each call and message. A Raft connection still checks each frame, and so reconnects once in 90 days. Taking the time from peers was rejected: one dishonest peer could then invalidate everyone's certificates.

The read API keeps a certificate from an outside authority. Browsers, `curl` and Python cannot consult a roster, and a pin on a certificate that changes daily would break them.

A node of 0.4 and one of 0.5 now fail in the handshake, before the protocol versions are compared. The new side says that the peer is older than 0.5.0 or is behind an intercepting proxy.

## Handshake cost

A server verifies one Ed25519 signature for each new certificate, so once a day for each site, and caches the result by the certificate's bytes. To pay for it, Netty now converts the server's key for BoringSSL once, and not in every handshake. A forwarded call no longer parses its origin's certificate.

Method: one JVM with 2 processors and a serial collector, 1,400 sites with their own keys, each making one handshake over Netty's embedded channels, in three passes. The figure is the server's thread CPU time for a handshake and its first admission. `c4378933` and `99f20a67` alternated three times on a loaded machine, after 3,000 signature checks to compile Ed25519.

| Microseconds | Before | After |
| --- | --- | --- |
| First pass: new certificates, cold JVM | 801, 563, 552 | 703, 830, 894 |
| Third pass: known certificates | 411, 387, 425 | 313, 289, 276 |

The machine's speed varied, and the client's time moved with it. Relative to that, a known certificate costs the server about 5% less, which is the gain of the converted key, and a new one about 30% more. **So the first handshake of a day did become slower,** by about 0.2 ms. That is 20 ms of CPU for a region of 100 sites, and 0.3 s for 1,400 at one server. Without compiled Ed25519 it was 0.4 ms.

## Checks

- Release 0.4.3 enrolled and trained 8 sites under libfaketime, 800 days in the past. With every certificate expired, the new code resumed it on the real clock, without a new roster.
- `testing/regression/roster/clock_jumps.py` moves the clocks of running processes by 1,100 days, and one site's by 80 days each way.

## What went wrong

Deleting a Protobuf message broke incremental builds, because its generated source stays. `ExpiringCertificate` was kept, for the HTTPS certificate.
