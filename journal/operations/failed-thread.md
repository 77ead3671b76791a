# A dead thread left a node that looked healthy

A model's code review predicted it, and a model tester reproduced it (`access/9`). One unreadable subdirectory of an ended task ended a site's supervisor. `/readyz` stayed 200, and every round waited for the site until its deadline.

**Cause.** `Files.walk` throws `UncheckedIOException`, and the clean-up caught only `IOException`. No handler watched the product's threads.

**Fix.** `ProcessExit` logs an uncaught exception, runs the shutdown hooks for at most 5 s, and exits with status 1. During a shutdown it only logs. A scheduled executor stores an exception in a future and stops repeating the task, so the certificate warnings, the key holder's disk probe and the peers' timeout check go through `TaskFailures.reportFailures`. `DurableFiles` unwraps the unchecked exception.

Restarting only the thread was rejected: its locks and fields may be inconsistent, whereas every role is already tested against a crash.

**Cost.** A bug in a thread that did not matter now restarts the node. Threads whose work is optional therefore catch their unchecked failures: the copy to a follower, roster exchanges, link comparisons, the search for a standby, the retry of lost files, the dashboard's scores and a call to one key holder.

**Tests.** `UncaughtExceptionTest`, `RecursiveDeletionTest`.
