# An allow list of operations for batched clipping

**Problem.** `nareva.neural` refused only the operations whose batching rules were known to mix patients, `embedding` and `index_fill`. Nobody had reviewed the others, and any such rule breaks the stated epsilon. A model tester listed this, and found that a parameter's gradient hook was silently ignored.

| Option | Result |
| --- | --- |
| Compare each batch with a loop over its patients | Not built: it has the cost that batching removes. |
| Test the user's network on extreme synthetic rows | Not built: such rows need not reach the indices that a real patient does. |
| A list of ATen operators, in a `TorchDispatchMode` | Not built: that mode runs below `vmap`, and sees the batching rule's output instead of the call. |
| **A list of Python functions, in the recorder's `TorchFunctionMode`** | About 490 entries, tested in about 40 s on one core |

TorchScript and custom autograd functions bypass the mode, so a batched tensor that no listed operation returned is refused too. An operation that only some row counts reach skips those patients, since a failure would show that they exist. A tensor that is kept between calls still fails the run: which patients read it depends on the others, so skipping them would bound nothing.

**Test.** `test_neural_operations.py` runs each entry on 32 patients, for each division of its operands into patients' tensors and constants. Results and gradients must match a plain call, keep their bits at another position, and keep them when one other patient has NaN, infinity or an index out of range. It detects both known rules, and found no third among the listed ones. It covers typical arguments on the CPU, and not every option of a function.

**Cost.** A network with a harmless unlisted operation is now refused, and needs `compute_patient_updates`.
