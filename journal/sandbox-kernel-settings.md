# A trainer of a site that ran as root had write access to the kernel's settings

**Found by** a model tester. In the sandbox, `access(W_OK)` succeeded for `/proc/sys/kernel/core_pattern`. No write was tried. The systemd units do not run as root.

**Cause.** The kernel checks only the user id for that file, and bubblewrap mounted `/proc/sys` writable.

**Fix.** `/proc/sys` is bound read-only. The rest of `/proc` stays writable, since libraries name their threads there.

**Test.** `CommandTrainerTest.sandboxCannotWriteKernelSettings`. It fails without the fix only as root.
