# A sparse gradient made the patient trainer fail

**Found by** a model tester. With `Embedding(sparse=True)`, `run_patient_trainer` raised `TypeError`.

**Cause.** NumPy cannot convert a sparse PyTorch tensor.

**Fix.** `convert_tensor` makes it dense, which also adds the values of a repeated index before the clipping. That was checked with PyTorch 2.13.
The first attempt called `to_dense`, which there returns zeros for one index of an embedding of width 1 under `sum()`. So NumPy assigns the values.

**Test.** `test_sums_a_sparse_gradient`, on a mock.
