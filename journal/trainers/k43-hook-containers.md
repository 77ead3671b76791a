# Restoring a module's state detached its hooks' containers

A model tester found this regression of the fix for state between patients, with PyTorch.

A forward hook appended a penalty to a list that was also an attribute of the module. The penalty vanished from every gradient, with no error.
With a dict, every patient was skipped. The cause: `compute_patient_updates` gave the module a copy of each container, and the hook kept the original.

Built-in containers are now restored in place. A deep copy was rejected: it has the same fault, and would copy a large vocabulary for each patient.
The cost is still one shallow copy. Tensors and arrays are still replaced by copies, and a change in place inside a container's element is not undone.

Test: `test_module_shares_its_container_with_a_hook_for_each_patient`.
