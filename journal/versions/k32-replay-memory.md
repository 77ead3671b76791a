# Two readers of old versions exhausted a national replica's heap

**Found by** a model tester, with the patient unit and 16,000,000 values: the replica exited with `OutOfMemoryError`.

**Cause.** A replay holds about 11 vectors with the Nesterov optimizer. Two ran at once, each left its state with a background store, and the heap limit assumed a state of one vector.

**Fix.** A reader's replay reserves its memory from a third of the heap, and waits for it. It stores the optimizer state before it returns the reservation. Under the patient unit the heap limit
counts the state's four vectors.

**Cost.** Large models replay one version at a time, and a replay's reader waits for one more file write. The national heap limit under the patient unit grows by 36 bytes for each value.

**Test.** `ReplayBudgetTest`. The crash itself needs several gigabytes, so CI does not repeat it.
