# Slow key holders held every verification permit

It was noted with [the simulation](../testing/simulation.md). `UploadValidator` held one of 32 national permits while it relayed a summary's shares, for up to 20 s if three key holders were slow. Further summaries waited for that time.

**Fix.** The permit covers only the reading of the payload. It had also bounded the share bundles in memory, since a superseded upload's verification continues. One permit for each child now does that.

**Cost.** Up to one share bundle in memory for each region, instead of 32 in all.

**Test.** `VerificationPermitsTest`: with a relay that blocks, only 32 of 36 verifications reached it before. It uses the real validator and one real summary, not 36 regions.
