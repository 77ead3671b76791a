# A valid roster was refused just after an installed one

**Found by** a model developer, when `CertificateRenewalTest` failed once under load with "3 replicas of group national change". The cause is read from the code; the failure did not repeat.

**Cause.** The leader had adopted an installed roster, and had not committed it yet. It compared the next published roster with the committed one, and saw the changes of both as one.
The test got there early because it read the `latest_version` of an unfinished recovery, which is `null`, as 0.

**Fix.** The leader answers `ROUND_NOT_READY` until its own roster is committed, and `roster publish` retries. The test waits for a version number.

**Test.** `RostersTest` covers the rule. No test holds a real leader between the adoption and the commit.
