# A trainer of a site that ran as root had write access to the kernel's settings

**Found by** a model tester. In the sandbox, `access(W_OK)` succeeded for `/proc/sys/kernel/core_pattern`. No write was tried. The systemd units do not run as root.

**Cause.** The kernel checks only the user id for that file, and bubblewrap mounted `/proc/sys` writable.

**Fix.** The sandbox's `/proc` is read-only, so a thread cannot name another. The first fix bound the host's `/proc/sys` read-only, but a model tester showed that a later mount below it arrived writable.

**Test.** `CommandTrainerTest.sandboxCannotWriteKernelSettings`. It fails without the fix only as root.
