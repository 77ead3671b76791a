# An interrupted `model get` left a partial file

**Found by** a model tester, as a lead.

**How it showed.** After SIGTERM during the download, a hidden `.tmp` file stayed beside the target. The target was intact.

**Cause.** A signal ends the JVM without running the `finally` block that deletes the file.

**Fix.** The command registers its temporary files for deletion at exit. It has no cost. SIGKILL or a power loss still leaves the file.

**Test.** `InterruptedDownloadTest`.
