# Readers at the key holders

## Problem

Model testers made a revoked token work again in five ways on 0.5.0:

- A national restore took a reader's addition from a region, and dropped its revocation, whose signer had left the roster.
- A national replica asked the regions only once, at its start.
- `backup` omitted the list, so restoring both tiers lost every reader.
- A removed operator's reader could be neither listed nor revoked, and came back with the operator.
- An isolated replica with an old disk accepted a token after every replica had confirmed its revocation.

The list lived only on replicas, which may all be lost or old, and a replica could not tell whether its copy was current.

## Options

These were compared by reading the code.

| Option | Verdict |
| --- | --- |
| The list in the national checkpoint | A revocation would need a national leader, and up to 30,000 entries would travel with each grant. |
| Trust every region's revocations | Any region could revoke any reader, or fill the list. |
| Key holders as further members of the same union (chosen) | No new protocol. A change is confirmed at 5 holders, as a version is. |
| Let regional replicas ask the key holders | Holders admit only the national tier and operators, which keeps their firewalls small. A standby confirms instead. |

A list is *current* once it includes the lists of 5 holders, or that of a current replica. A revocation is confirmed only when every replica has it, so a list stays current while its process runs.

An entry whose signer is no longer an operator is taken from an operator, a national replica, a peer, or any 3 holders. From anyone else, a refused revocation also refuses its addition.

## Cost

- `reader add` and `reader revoke` need 5 key holders.
- A replica that starts while it reaches nobody who can confirm its list answers tokens with 503, where it used its stored list. That includes the dashboard, if every national replica restarts while 3 holders are down. `nareva status` needs no token.
- Each national replica opens 9 short connections every 10 s instead of one.

The shared `http.token` is deleted, since no revocation reached it. `bench` adds a named reader for a run on several hosts.

## Tests

`ReaderAccessTest` and `ReaderListTest`; the cases `access/2`, `access/4`, `access/10` and `operator/6`. The history scenario `readers` no longer excuses an isolated replica.
