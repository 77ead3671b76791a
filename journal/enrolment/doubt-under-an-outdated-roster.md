# A restored site doubted its own signature

Found by a model tester.

**How it showed.** A site and its region renewed their keys, and were restored from earlier backups. The site reported 22 rounds as in doubt, and kept declining after it adopted the newer roster. It is a race: 8 further restores adopted the roster first.

**Cause.** The restored roster lacked the key of the last header, so its total was unverifiable. Only an operator resolves a recorded doubt.

**Fix.** `SpendRecovery` does not reconcile while unlisted keys in the site's own directory signed a header that the ledger lacks. Reconciling again later was rejected: it needs a new resolution in the ledger's format.

A site that was ever removed keeps the doubt, since no roster lists its earlier keys. Nor does any list a key that a roster of format 1 replaced. If such a key signed the last release, the site waits until that private key is deleted, as its log says.

**Test.** `SpendDoubtTest.headerUnderARenewedKeyWaitsForItsRosterWithoutADoubt`. `SpendDoubtTest.siteThatWasRemovedWaitsForTheRosterOfItsRenewalWithoutADoubt` and `headerUnderAKeyThatFormat1ReplacedRaisesADoubt` are expected to fail.
