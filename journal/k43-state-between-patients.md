# K43: a module's state carried one patient into the others' gradients

A model reviewer recorded this as a limit. `compute_patient_updates` restored only `state_dict()`, which omits attributes and non-persistent buffers. With PyTorch, an LSTM that keeps its hidden state and a running maximum
let one patient move the clipped sum of 1,000 others by 349 clip norms.

Each patient now also gets every submodule's initial attributes, with copies of its buffers, arrays and containers. The distance is 1.0, and the CPU time rose from 1.7 s to 2.2 s (one run each, on a loaded machine).
A deep copy was rejected: it fails on the tensors of `weight_norm`, and would copy a vocabulary for each patient. Globals, closures and nested objects remain the trainer's duty, as does clipping.

Test: `test_state_outside_the_state_dict_does_not_affect_the_next_patient`, on a mock, since CI has no PyTorch.

An overrun or a failure is still visible under the patient unit. Any substitute for the sum would differ from it by far more than one patient, so it would be just as visible.
