# K29: a site accepted another federation's ledger

A model tester copied a site's data from a trial federation to the site with the same id in another. It started, and declined every round as exhausted. Only the site id was compared.

`LedgerOwner` now also compares the federation's name. A trial is often made from the same file, so it verifies the site's signature too. It does that only where the roster must list all of the site's keys:
in its first version, or for a site that was never removed and has a release of format 4. Otherwise a site that returned with new keys would be told to discard its own ledger.
Storing the root key was rejected, because older ledgers lack it and the key can rotate.

The cost is one more read of the ledger at a start. Test: `SpendDoubtTest.federationWithTheSameNamesAndOtherKeysRefusesTheFile`.
