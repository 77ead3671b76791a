# The Python reader took a shorter fork for a stale replica

**Found by** a model tester, who rolled every node back. The federation signed another version 6 after the reader had seen 15, and `get_latest_version` raised a plain `ReadError`.

**Cause.** It compared the numbers before any hash.

**Fix.** It first compares the version with the stored hash of its number, and raises `ForkError` if they differ.

**Test.** `test_reader.py::test_reports_a_fork_that_is_shorter`.
