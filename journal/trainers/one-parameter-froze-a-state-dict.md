# One `Parameter` froze the rest of a `state_dict()`

**Found by** a model tester. After `state["0.weight"] = pretrained.weight`, `save_weights` froze every other tensor, with no warning. A federation spent its whole budget, and those tensors never changed.

**Cause.** One entry with `requires_grad` was taken as proof that no entry had been detached.

**Fix.** In a mapping, only a `Parameter` without `requires_grad` is frozen by default. A plain tensor may be a detached parameter, so it is trained, with the warning of a `state_dict()`.

**Cost.** The buffers of `state_dict(keep_vars=True)`, other than running statistics, are no longer frozen, and raise that warning. Pass the module.

**Tests.** `test_one_parameter_freezes_no_detached_tensor` and `test_freezes_the_untrained_parameters_of_a_mapping`.
