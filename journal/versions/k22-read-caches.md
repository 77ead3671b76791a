# The caches served a corrupt response, and truncated a download

**Found by** model testers. One flipped bit in `cache/responses/` made `latest` state an older version with status 200. Of 30 parallel downloads of a version's weights and optimizer state, 12 ended early.

**Cause.** The response cache checked only that its file existed. The file cache truncates an evicted file to free its space, and it evicted a name before storing it again, although a reader had the first copy open.

**Fix.** Both caches check their files with `FileVerifier`. The response cache keeps each hash in memory, and generates a response again after a mismatch or a read error. A second store
is renamed over the first.

As for every cached file, a match is trusted for 10 s unless the file is written to.

**Tests.** `ServedFilesTest.corruptCachedResponseIsGeneratedAgain` and `CachedFilesTest.secondStoreOfAFileLeavesItsReadersTheFirstCopy`.
