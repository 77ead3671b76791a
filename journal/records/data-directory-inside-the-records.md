# A data directory inside the records directory made a site decline every round

**Found by** a model tester. The layout needs `sandbox = "none"`, since the sandbox refuses it. In 5 rounds, such a site released 5 times under 0.3.0, and never under 0.4.0 or the code before this fix.

**Cause.** A regression of 0.4.0, older than the storage probe. The site's open lock and ledger looked like an unfinished export, and each of its writes changed the records' stamp.

**Fix.** The stamp and the search for writers skip the site's data directory below the records' path. Records that are stored inside it are then not monitored, unless `records.csv` or a link names them.
A data directory that is the records directory itself still causes declines.

**Test.** `CommandTrainerTest.dataDirectoryInsideTheRecordsDirectoryIsNotMonitored`.
