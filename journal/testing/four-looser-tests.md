# Four tests were looser than in 0.3.0

**Found by** two model reviewers, who read every deleted line of the tests.

| Test | Result |
| --- | --- |
| `CertificateRenewalTest` repeated `roster publish` after any failure. | It repeats only after its own short timeout, and checks the exit status. |
| `FailoverCheck` excused a lost receipt whenever a restarted replica could still be at the fence. | A receipt in a later round now ends that excuse (`receiptsOfALaterRoundShowThatTheFenceWasPassed`). |
| `CsvFederationTest` awaited a gauge that it had asserted at once. | The old assertion was wrong: a reloaded site stays unavailable until the end of its time bucket, which hides the file's size. It is now also asserted afterwards. |
| `RestoreSchedule` takes the key holders' round from the served chain. | Kept, and [later narrowed](false-first-start.md). It stands for key holders that have seen a round and kept running, and replaced a rule that excluded K7's schedules altogether. The case without any witness is `RecoveryQuorumTest.plainCopiesInBothTiersWaitForTheLastWitness`, which is expected to fail. |

The same commit closed a race that could fail `MonitoringTest`: a site tested for its data directory, and then created a subdirectory with its parents. It now makes one `mkdir` (`SiteStorageTest`).
