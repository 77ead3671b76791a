# Grouping patients exhausted a site's heap

A model tester started one site of 750,000 patients, and 8 sites of 400,000 in one process. Both ended with `OutOfMemoryError` under the patient unit.

`PatientGrouper` held a partition of 32 MiB of scratch bytes in a map, where a row of 44 bytes took several times that. It now sorts the rows by the id's hash with `ExternalSorter`, which holds
a run of 2 MiB or the buffers of 16 runs, whatever the row count. The sort is stable, so a patient's rows stay in file order. The order of patients changes, which no sum depends on.

The search for the same mistake found a second cause: 32 sites in one process, each with 150,000 distinct numbers, exhausted the heap with their `RowEncoder` caches.
`EncodedRecords` now admits one parser for each 128 MiB of heap, so such a process starts more slowly.

Smaller partitions were rejected: each costs a pass over all rows, so the time grows quadratically. The cost is disk space: a merge pass briefly keeps two copies of the scratch file.

`PatientGrouperTest.groupsAHospitalsPatientsInASmallHeap` groups 400,000 patients in a JVM of 24 MiB, and 6 sites' files at once in 64 MiB.
