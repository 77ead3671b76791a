# Two regressions of restoring a module's state

**Found by** a model tester, with PyTorch. The first is fixed, by a copy where the write fails. The second is open. The changes that caused them stay, since they keep one patient out of the others' gradients.

| How it shows | Cause | Test |
| --- | --- | --- |
| An unregistered trainable tensor from `expand()` raises `RuntimeError`. | [Such tensors are restored in place](state-in-trainable-tensors.md), and PyTorch refuses to write to elements that share memory. | `test_expanded_trainable_attribute_is_restored`. A mock stands in for the tensor. |
| If a hook's object holds 1,700 patients, each takes 5.6 ms instead of 0.3 ms in 0.4.0. The results are equal. | Everything that the object reaches is restored for each patient. | None: detecting that a row is unchanged also visits it. |
