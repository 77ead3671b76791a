# A fork shared file offsets, and inherited a dead OpenMP pool

A model tester found two things that `map_patients` did not isolate.

| Seen | Cause | Fix | Test |
| --- | --- | --- | --- |
| A scorer that read a table from an open file had an AUC of 0.885 for 0.899. One patient changed all later ones' results. | Forked processes share each open file's offset. | Each patient's process reopens every readable file through `/proc/self/fd`, at the offset that it had before the first patient. | `test_each_patient_has_its_own_file_offset` |
| A trainer that had fitted scikit-learn's boosted trees hung. | OpenMP waits for the parent's threads. Only PyTorch was limited to one. | The caller releases each loaded runtime's pool before it forks, and the workers default to one thread. The limit alone misses a library that names its thread count. | `test_patient_can_use_openmp_after_the_caller` |

The cost is five system calls for each open file and patient. Pipes and sockets cannot be copied, and remain common.

The first fix handled only GNU's runtime, on the wrong guess that LLVM's survives a fork, and the tester's case still hung. LLVM's also needs the hard kind of `omp_pause_resource_all`. Test: `test_patient_can_use_scikit_learn_after_the_caller`.
