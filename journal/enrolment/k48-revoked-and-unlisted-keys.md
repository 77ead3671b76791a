# Revoked and unlisted keys

**Found by** model reviewers, in the [cryptography](../reviews/review-cryptography.md) and [certificate](../reviews/review-records-timing-certificates.md) reviews.

## A revocation left calls in progress open

A server checked the roster only at the start of a call, and a client at its next call. So a revoked member kept its subscription or upload.

Adopting a roster now authenticates each open call again, a forwarded call's relay and origin included, and closes each channel to a certificate that it omits. The status is `UNAVAILABLE`, so a renewed member retries with its new keys. A complete request still gets its one reply: otherwise an operator who publishes its own renewal would lose the confirmation.
The test is `RpcServerTest.revocationEndsAStreamInProgress`.

## Anyone could deliver an unpublished roster

After a failed authentication, a node adopted any newer root-signed roster from whatever answered at a replica's address. Now its own or the received roster must list the sender's certificate as a replica's.
The test is `RosterChangesTest.serverWithoutAReplicaKeyCannotDeliverAnUnpublishedRoster`.

A replica can still pass on a roster that nobody published. That is how `enrol install` rescues a group whose certificates have expired: no national majority can sign a proof of publication then.

## A follower can act in a child's name: not fixed

`ForwardingTest.acceptsOnlyPermittedOriginsAndOnlyFromPeers` shows it: a peer attaches a site's public certificate, and the call runs as that site's. It takes a dishonest replica. Signing every forwarded message would remove no power from it, since Raft trusts its members: it can win an election with a false log position, and commit the same declines. Only Byzantine consensus prevents that. Privacy and the versions' signatures rest on signed documents, not on the caller's name.

## A stolen site key can end that site's participation: narrowed

A site adopts a higher total that any of its former keys signed. `EnrolmentTest.revokesASiteAndRestoresItsSpendUnderNewKeys` shows that path. A thief's header has the same bytes as one that the site signed before it lost its ledger. So a rule that ignores the first lets the second site pass its cap, and the cap outranks participation. A revocation could pin the total known at that time, but the thief can sign before it. After the revocation, honest aggregators accept no new header under that key.

A doubt serves both cases, since it neither charges nor permits a release. A ledger that ends in a drawn release now adopts only a header of a current key; a replaced key gives a doubt for the operator.
A lost ledger still adopts either. The cost is one operator's decision after an old backup is restored under new keys. A forgery under a current key, or against a ledger without a last drawn release, remains indistinguishable.
The test is `SpendDoubtTest.headerForgedWithAReplacedKeyIsNotAdopted`.
