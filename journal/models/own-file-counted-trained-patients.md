# An own model's file was evaluated on patients who trained it

A model tester downloaded a version of a task that held out 5%, and evaluated the file with `main`'s 10%: an AUC of 0.87 on random labels. Only a built-in model's file names its task's fraction. An own model's file now gets the smallest fraction of all tasks with its dimension and an optimizer that takes own models. Matching its hash with a version was rejected, since a file that was saved again has another. A description in the file would change bytes that the audit reproduces. Test: `EvaluatedFileTest.ownFileIsScoredOnlyOnPatientsThatNoTaskOfItsDimensionTrainedOn`.
