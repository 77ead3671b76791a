# Commands exited 0 with truncated output, or with a JVM warning in it

**Found by** model testers. On a full disk `model predict > risks.csv` wrote 5,743 of 20,000 rows and exited 0, and `ledger --csv` wrote nothing. In two containers that shared `/tmp`,
a JVM warning became the first line of CSV and JSON output.

**Cause.** `System.out` throws no `IOException`, so the writer around it, which one command checked, never saw a failure. The JVM logs to standard output by default.

**Fix.** Both entry points exit through `Main.executeAndExit`, which checks `System.out` itself. The launcher sends the JVM's log and messages to standard error.

**Cost.** A command whose reader closes the pipe early, such as `head`, exits with 1.

**Tests.** `LauncherTest.failsIfStandardOutputIsFull` and `keepsJvmWarningsOutOfStandardOutput`.
