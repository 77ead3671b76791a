# `simulate` ignored weights, and hid skipped rows

A model tester got an AUC of 0.296 from `simulate` and 0.704 from `up`, for a file in which 5 of 8 sites have `weight = 0.05`. With a misspelled positive label, `simulate` dropped every positive row without a message.

`TrainingSimulation` passed weight 1 to the rounding and to the server step, and `SimulateCommand` never printed a file's summary. Both now do what a site does. There is no cost.

`SimulateCommandTest.sitesOfLowWeightDoNotOutweighTheOthers` and `reportsTheSkippedRowsOfEveryFile` show them.
