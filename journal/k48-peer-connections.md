# Unchecked recipients and displaced handshakes between replicas

**Found by** a model's review of the code.

**Recipients.** Only Raft calls named their recipient. With a wrong dial address, one replica's copy of a payload could count as another's. Every call's id now carries the recipient's index, and the server checks it. Test: `PeerNetworkTest.refusesCallThatWasDialledForAnotherReplica`.

**Handshakes.** Beyond 32 unfinished handshakes the oldest was closed, so one host could displace every peer's. Now the source address with the most loses its oldest. Admitting only the peers' dial addresses was rejected, since a peer behind a NAT has another. A flood from a peer's own address, or from 31 addresses, still displaces handshakes. Test: `PeerNetworkTest.connectionsFromOneAddressDoNotDisplaceHandshakeFromAnother`.

**Cost.** A change of the peer protocol.
