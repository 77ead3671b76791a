# K42: a site that resumed from a memory snapshot reused its key and noise

A model reviewer found this in the code. A site drew its next noise, key and mask while idle. Two resumptions of one snapshot then masked different updates with them, and the payloads' difference showed the updates' difference.

Drawing later is not enough, since a snapshot holds the random generator too. The secrets are now derived after training, from an HMAC of the spec's hash and the rounded update under new entropy.
That includes the randomness of HPKE, whose reuse would repeat an AES-GCM key and nonce for different shares. Equal entropy now gives equal secrets only for an identical release.
A region could see that equality, so the entropy includes the time in nanoseconds.

**Cost.** Nothing is [drawn ahead](../performance/drawing-ahead.md) any more. Hashing, noise and mask are part of building, which lengthens rounds where sites share cores.

Test: `ReleaseSecretsTest.memorySnapshotDoesNotDetermineTheNextKey`, with two generators on the same entropy. No virtual machine was resumed.
