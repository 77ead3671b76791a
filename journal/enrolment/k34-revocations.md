# Documented revocations stopped a group, or `up`

**Found by** model testers.

| How it showed | Cause | Fix | Test in `RosterProceduresTest` |
| --- | --- | --- | --- |
| Two rosters revoked two of three national replicas, and no roster could then replace both. | The rule counted only the entries that a roster changes. | A replica that stays revoked counts too. Replicas that are already revoked may always be replaced. | `revocationsDoNotAccumulateToAMajority` |
| `up` started nothing after one site's revocation. | It loaded every listed member that has a directory. | It skips and names a node whose keys the roster does not list. | `upSkipsARevokedSite` |
| `--revoke ID --replace REQUEST` revoked the new keys, and the only operator could be revoked. | Revocations were applied last, and a revoked operator counted as one. | They are applied before replacements, and a roster needs an operator with keys. | `onlyOperatorIsRevokedOnlyWithItsReplacement` |

Revoking 3 key holders, or sites down to below `min_sites`, stays possible: it stops rounds at no cost, and a stolen key must not have to wait for a replacement.
