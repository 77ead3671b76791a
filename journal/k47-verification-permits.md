# Slow key holders hold every verification permit

**Open.** It was noted with [the simulation](simulation.md). `UploadValidator` holds one of 32 national permits while it relays a summary's shares, for up to 20 s if three key holders are slow.
Further summaries wait for that time. `VerificationPermitsTest` expects the failure: with a relay that blocks, 32 of 36 verifications reach it. It uses the real validator and one real summary, not 36 regions.

No fix was built. Releasing the permit before the relay was rejected, because nothing else bounds the share bundles in memory: a superseded upload leaves `Uploads`'s limit, and its verification continues.
A fix needs a separate budget in bytes, or one relay for each region.
