# State in a tensor's attribute or a scripted module reached the next patient

**Found by** a model tester, with PyTorch. With a running maximum in `self.weight.input_max`, or in an attribute under `torch.jit.script`, one patient moved the clipped sum of 500 others by 519 clip norms.

**Cause.** `StateSnapshot` skipped the `__dict__` of every array and tensor. TorchScript keeps a module's attributes in C++, in no `__dict__`.

**Fix.** The snapshot traverses both, and the distance is 0.99. A tensor's copy now keeps its attributes, which `clone` had dropped, so that every patient raised an exception.
TorchScript's attributes are listed by a private function of PyTorch. If it is removed, the trainer fails before its first patient. Refusing all scripted modules was rejected, since most have no state.

**The same leak between calls.** A model developer found that the last patient's state stayed in the module. A trainer that calls `compute_patient_updates` for each batch of patients took it as the next call's initial state.
Restoring it at the generator's end failed a second model tester's cases: an unfinished generator still leaked, and its finalization overwrote newer weights.
It is now restored before each yield too, so `grad` is `None` afterwards (`test_unfinished_generator_leaves_no_state_and_restores_nothing_later`).

**Tests.** `test_state_in_an_attribute_of_a_tensor_does_not_affect_the_next_patient`, `test_state_in_a_scripted_module_does_not_affect_the_next_patient` and `test_last_patient_does_not_affect_the_next_call`, on mocks, since CI has no PyTorch.
With PyTorch 2.13, 15 eager, scripted, traced, loaded and compiled modules gave each patient the gradient of a new module; 4 of them failed before.
