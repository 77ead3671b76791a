# A transient failure of `--metrics` was final

**Found by** a model tester. A server that started before its metrics address was assigned exited with 2, which the systemd units never restart.

**Cause.** Every failed bind was reported as bad configuration.

**Fix.** It exits with 1, as for the API and Raft ports.

**Test.** `MonitoringTest.portInUseIsAFailureThatMayBeRetried`, which replaces a test of the wrong status.
