# Unchecked recipients and displaced handshakes between replicas

**Found by** a model's review of the code.

**Recipients.** Only Raft calls named their recipient. With a wrong dial address, one replica's copy of a payload could count as another's. Every call's id now carries the recipient's index, and the server checks it. Test: `PeerNetworkTest.refusesCallThatWasDialledForAnotherReplica`.

**Handshakes.** Beyond 32 unfinished handshakes the oldest was closed, so one host could displace every peer's. Now the source address with the most loses its oldest. Admitting only the peers' dial addresses was rejected, since a peer behind a NAT has another. Test: `PeerNetworkTest.connectionsFromOneAddressDoNotDisplaceHandshakeFromAnother`.

A flood from 31 addresses still displaced every peer. Now the 5 connections that a peer needs are not counted for its dial address, which the fence resolves at each start. Test: `connectionsFromManyAddressesDoNotDisplaceHandshakeFromDialAddress`.

No fix exists for a flood from a peer's own address, or for a peer whose source address is not its dial address. Before its handshake, nothing distinguishes that connection from the flood's, and any limit closes some. Closing the newest instead would admit no peer at all.
`connectionsFromManyAddressesDoNotDisplaceAHandshake` has such a source, and stays an expected failure.

**Cost.** A change of the peer protocol.
