# A file system that hid a local mount counted as local

**Found by** a model tester. On such a mount, [a local lock could hide another machine's change](../records/k10-changing-records.md#a-local-lock-hid-another-machines-file).
A model developer reproduced it with `doctor`, and mqueue in place of a network file system: a trainer's lock failed on mqueue, but passed on mqueue over tmpfs. It also failed on tmpfs over mqueue, which is local.

**Cause.** `Files.getFileStore` returns the first entry of `/proc/mounts` with the mount point's path.

**Fix.** `statfs(2)` gives the type of the file system that the path resolves to. The last entry would be wrong too, if a later mount covers a parent directory.

**Test.** `StackedMountTest`.
