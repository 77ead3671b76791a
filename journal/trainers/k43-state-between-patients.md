# K43: a module's state carried one patient into the others' gradients

A model reviewer recorded this as a limit. `compute_patient_updates` restored only `state_dict()`, which omits attributes and non-persistent buffers. With PyTorch, an LSTM that keeps its hidden state and a running maximum
let one patient move the clipped sum of 1,000 others by 349 clip norms.

Each patient now also gets every submodule's initial attributes, with copies of its buffers, arrays and containers. The distance is 1.0, and the CPU time rose from 1.7 s to 2.2 s (one run each, on a loaded machine).
A deep copy was rejected: it fails on the tensors of `weight_norm`, and would copy a vocabulary for each patient. Globals, closures and nested objects remain the trainer's duty, as does clipping.

Test: `test_state_outside_the_state_dict_does_not_affect_the_next_patient`, on a mock, since CI has no PyTorch.

An overrun or a failure is still visible under the patient unit. Any substitute for the sum would differ from it by far more than one patient, so it would be just as visible.

## Nested objects and elements

That restoration had one level. `StateSnapshot` now traverses everything that the module reaches through attributes, slots and containers, once, and restores it in place for each patient.
The cost for each patient is linear in that state. Tests: `test_state_in_a_nested_object_does_not_affect_the_next_patient` and `test_state_in_elements_and_slots_does_not_affect_the_next_patient`.

Globals and closures stay open (`test_state_in_a_closure_does_not_affect_the_next_patient`). They usually reach all records, so restoring them takes quadratic time.
A `fork` for each patient would isolate them, but is unsafe once PyTorch has started threads or CUDA.
Precisely: let one patient make the trainer fail. Without that patient the site releases its sum S, and with it a substitute that cannot depend on S, which was never computed. They differ by up to the norm of S, while the noise covers one clip norm.

Such an overrun raised no alert, because it was reported as a success. It now counts in `site_training_late_total` and raises `SiteTrainingLate`. Tests: `LogsAndMetricsTest` and `alerts-test.yml`.

A model tester found that a hook's state still reached the next patient if the hook was a bound method or a `functools.partial`, whose arguments are in no `__dict__`.
The snapshot now follows both. Test: `test_state_in_a_bound_hook_does_not_affect_the_next_patient`.

## Closures: two attempts that failed

A model developer built both, and ran them with PyTorch 2.13 on a loaded machine.

**A `fork` for each patient** isolates all memory. For 1,000 patients on the example's network it took 31 to 41 s, against 0.12 to 0.20 s (three runs each). A site with 20,000 patients would train for over 10 minutes
instead of 4 s, and a forked child cannot use its parent's CUDA context.

**Restoring the closure of `compute_loss`**, either whole or only its variables of at most 10,000 elements:

| The closure holds | Correct | Today | Whole | Small variables |
| --- | --- | --- | --- | --- |
| A list that enters the gradient, as in the test | 10, 3 | **10, 13** | 10, 3 | 10, 3 |
| The same in a tensor of 65,536 values | 10, 3 | **10, 13** | 10, 3 | **10, 13** |
| A row that the patients' generator fills | 10, 3 | 10, 3 | **1, 1** | **1, 1** |
| A list of losses, whose mean is logged | 6.5 | 6.5 | **3** | **3** |
| A table of 70,000 codes that is built on first use; 1,000 patients | | 0.07 s | **9.0 s** | **9.0 s** |
| The records of 4,000 patients | | 0.26 s | **3.7 s**, quadratic | 0.22 s |

Both pass the test, and both give correct trainers wrong results with no error. A snapshot for each patient would repair the generator's row. It cannot repair the logged mean or the table: those are the same writes as the leak's,
and differ only in whether a patient's value later reaches a gradient, which no snapshot shows. Neither attempt was kept.
