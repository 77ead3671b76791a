# A tensor with `requires_grad` carried one patient into the others' gradients

**Found by** a model tester, with PyTorch in a real federation. A module kept its hidden state in a plain attribute with `requires_grad=True`. One patient moved the total by 20 sensitivities.

**Cause.** `StateSnapshot` left every such tensor to `load_state_dict`, which restores only registered ones. It also missed a parameter's `requires_grad`, object arrays, `array.array` and the tables of pandas.

**Fix.** The snapshot restores every reachable parameter and trainable leaf in place, and copies the other kinds. Queues stay shared, since other threads wait on them.

**Cost.** One more copy of the parameters in memory, and for each patient.

**Tests.** `test_state_in_a_trainable_attribute_does_not_affect_the_next_patient` and `test_state_in_other_kinds_of_array_does_not_affect_the_next_patient`. They use a mock tensor, since CI has no PyTorch.
With PyTorch, 8 of the tester's 9 leaking modules became independent; the ninth used a queue.
