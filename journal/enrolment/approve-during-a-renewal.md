# `model approve` failed if the national group was renewed while it waited

**Found by** a model tester. After `roster publish` and `model approve` in one round, the second exited with "peer certificate is not in the roster".

**Cause.** Both take effect at the round's end, and the command fetched the roster only at its start.

**Fix.** `approve`, `publish` and `republish` exchange rosters after an authentication failure, as a node does.
A first attempt did that only during the request, and failed the tester's case: `approve` also reads the latest version between its requests.
A second model tester renewed the operator instead. A refusal of its old certificate is now retried under a newer roster, with the same request id.

**Test.** `NationalRenewalTest.approvalFollowsARenewalThatTakesEffectWhileItWaits`.
