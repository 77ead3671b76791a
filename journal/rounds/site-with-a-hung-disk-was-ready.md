# A site with a hung disk was ready, and its metrics hung

**Found by** a model tester. With a site's fsyncs blocked for 31 s, `/readyz` answered 200 and `nareva_ready` was 1. If a write of the ledger was the first to block, `/metrics` did not answer.

**Cause.** Readiness was only the connection to the region. Four gauges took the ledger's lock, which a blocked write holds, and another read the attributes of the records file.

**Fix.** A site is ready only while its storage probe passes and a round's files fit. `site_storage_unavailable` names that fault. The gauges read the last known ledger state and the last poll of the records, with no lock or I/O.
A hung records mount would then have shown nowhere, so the probe reads that path's attributes too. That reads no row and lists no directory.

**Cost.** The records' gauge lags by a poll, and a resolved doubt until the next check-in or probe. A fault during training shows only after it, since no probe counts then.

**Tests.** `MonitoringTest.everyRoleServesMetricsAndLogsJson`, `StorageMonitorTest.ledgerStateIsReadableWhileAProbeBlocks`. None hangs the records' mount.
