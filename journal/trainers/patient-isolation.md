# A process for each patient

**Problem.** `compute_patient_updates` restored whatever state it could reach from a PyTorch module. Five patches had extended that traversal, and globals, closures, classes, iterators and C extensions
still carried one patient into the others' gradients, which breaks the sensitivity bound. [An earlier entry](k43-state-between-patients.md) rejected a fork for its cost.

**Choice.** Fork anyway, since a leak under default settings outweighs time, and delete the traversal (170 lines). The caller forks workers before it takes the first patient, and each worker
forks a child for each patient. Forking from the caller itself would be simpler, but would show each patient whatever the caller's loop and its iterator had done with earlier ones.
Collecting the patients into a list first would give wrong results for an iterator that reuses one row. So patients are pickled when they are taken. A tensor is pickled as an array, because PyTorch writes a view's whole storage.

A crash in a C extension now skips one patient. Before, it failed the site, which the region sees.

**Cost.** 1,000 patients of the example's network, PyTorch 2.13, three alternating runs on a shared 32-core virtual machine at a load of about 24. The sums were equal.

| | Elapsed, s | CPU, s |
| --- | --- | --- |
| Restoring the module | 0.24 to 0.30 | 0.24 to 0.30 |
| A fork for each, 8 workers | 8.1 to 9.1 | 34 to 43 |
| The same with only NumPy, 1 worker | 7.6 to 8.7 | |

An empty fork, exit and wait took 1 ms in plain Python, 2 to 3 ms with NumPy, and 25 to 28 ms with PyTorch, whose import makes 150 MB of anonymous memory. Attempts to lower the 30 to 35 ms of a patient, with 100 forks each:

| Attempt | ms a patient | Why it was not kept |
| --- | --- | --- |
| Run autograd once before forking | 31 | The guess was that its lazy set-up dominates. It does not. |
| Disable the garbage collector | 29 | No gain |
| `MADV_COLLAPSE` on the heap | 20 | It needs `ctypes` and Linux 6.1, and takes 0.4 s for each worker. |
| That, and `_Fork`, which skips the libraries' fork handlers | 11 | Unsafe with libraries that rely on those handlers |

`torch.func.vmap` keeps the patients of a batch apart at almost no cost, but needs tensors of equal shape, and does not cover the code that encodes rows, where a vocabulary that grows is the likely leak. It was not built.

Views, bfloat16, sparse gradients, an LSTM and TorchScript gave the gradients of a plain loop, also after the parent had used OpenMP and autograd. CI has no PyTorch, so `test_isolation.py` uses stand-ins.
