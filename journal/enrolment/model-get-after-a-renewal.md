# `model get` failed at a stopped site after its region's renewal

**Found by** a model tester, as a lead.

**How it showed.** `model get SITE` exited with "peer certificate is not in the roster" until the site had run again.

**Cause.** Only a running site, and an operator's commands, fetched a roster from servers whose certificates had changed.

**Fix.** If a site's download fails, the command does that exchange, and tries once more if it got a newer roster. Rejected: refreshing before every download, which would wait for each silent replica.

**Cost.** The first download after such a renewal takes one `--timeout` longer.

**Test.** `CertificateRenewalTest.stoppedSiteDownloadsAModelAfterItsRegionsRenewal`.

**A refuted lead.** The Python reader follows a root key rotation with its old state file and the old key (`test_follows_a_root_key_rotation`). Given the new key and a state file from before the rotation,
it raises `ValueError` and changes nothing. The manual asks for a new state file in that case, since the old one may hold what a thief of the old key signed.
