# Named readers with scopes

## Problem

Each replica's `node.toml` held one token in clear text, for the dashboard and the models alike. Shutting out one reader meant editing and restarting every replica, and telling every other reader.

## Options

These were compared by reading the code; only the last was built.

| Option | Verdict |
| --- | --- |
| A file of hashes on each replica, reloaded | Somebody must copy it to 905 machines of 301 organizations. |
| Readers in the roster | The offline root for each reader, and every hospital would get the hashes. |
| A command in the national log | A revocation needs a national majority, and a restored backup undoes it. |
| Signed tokens without a list | Revocation needs the list anyway. |
| A set of additions and revocations that the operator signs, merged by union (chosen) | No leader or order. An old disk undoes nothing, and any replica restores the others. |

The operator's command sends each change to every replica. One that requires tokens also exchanges lists at its start, before it accepts a token, and then with one random source every 10 s. The first version called all peers and national replicas every 5 s on lasting connections; by arithmetic, that is 900 more connections at each national replica, so it was changed.

A replica that reaches nobody uses its stored list. Refusing everyone would close the dashboard in the outage for which it is needed. The cost is that such a replica accepts a token whose revocation it missed, so `reader revoke` fails until every replica has confirmed.

An addition counts only while its signer is an operator, so revoking a stolen operator key ends its readers. The same rule for revocations would revive tokens when an operator leaves, so a replica takes any revocation from the national replicas and its own peers.

The dashboard fetches a version's evaluation from `/v1`, so that path accepts either scope. Outside `/v1` a missing scope gets 401 and not 403, because a browser asks for another password only after a 401.

## The old token

Refusing `http.token` would stop an upgraded replica before the command that imports it could run. It therefore works as a reader of that name, with a warning, until the list has its hash. From then on the list decides, so its revocation needs no restart either. `bench` still writes this key for a run on several hosts.

## Checks

A federation of 0.4.3 with a token was upgraded, as real processes. The token was imported and revoked. `curl`, `audit`, the Python reader and Prometheus used added readers over HTTPS, the Python reader was refused with the scope `status`, and Prometheus's target went down after its revocation. No log held a token.
