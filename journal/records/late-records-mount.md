# A site that started before its records were mounted stayed down

**Found by** a model tester. The site exited with 2, which its systemd unit never restarts, although the hospital's guide permits a reboot at any time.

**Cause.** Missing records counted as bad input, and the unit did not wait for network mounts.

**Fix.** A failed start exits with 1 if the records were missing or an empty directory, and the unit starts after `remote-fs.target`. That order alone misses mounts with `nofail`, and those outside `/etc/fstab`.
Restarting after every status 2 would repeat a broken trainer's whole trial every 5 s. Under `up`, which restarts nothing, the status remains 2 and stops the federation with the cause.

**Cost.** systemd also retries a mistyped path, with a message each time.

**Test.** `SiteStartUpTest.onlyAbsentRecordsAreAFailureThatMayBeRetried`. The unit was not run under systemd.
