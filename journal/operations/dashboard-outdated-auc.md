# The dashboard kept the AUCs of an earlier validation file

**Found by** a model tester, from the code. A model developer reproduced it: after the labels were inverted, a version's AUC stayed at 1. New versions were scored on the new file, in the same chart.

**Cause.** The cache's key was only the version number.

**Fix.** The background thread compares the file's inode, size and change time, and the roster's settings, with those of the cached scores, and discards the scores if they differ.
The request's thread does not read the file system, which could hang. So the first reply after a change still has the old scores.

**Cost.** One short thread and one `stat` for each refresh of an open dashboard. A roster with other settings rescores up to 64 versions.

**Test.** `ValidationScoresTest.scoresFollowAChangedValidationFile`.
