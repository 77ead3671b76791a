# The dashboard scored a version that was not served

**Found by** a model tester, as a lead. On 0.4.1, with the only region stopped after its summary, `latest` was 24 and the chart had an AUC for version 25.

**Cause.** The selection counted committed versions. A recovery can replace an unserved one, whose cached score would then pass as its successor's.

**Fix.** Only served versions are scored.

**Test.** `ValidationScoresTest.versionThatIsNotServedHasNoScore`.
