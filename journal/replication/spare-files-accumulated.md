# Failovers accumulated spare upload files

Found by a model tester.

**How it showed.** A replica of a region with 9 sites had 18 files in `uploads/` after 60 faults.

**Cause.** A new leader fetches an upload's prefix into a new file, and the resumed upload then marks it as recyclable. Each such upload added a spare file without taking one, until a restart.

**Fix.** A file that started as non-recyclable is deleted instead.

**Test.** `BlobStoreTest.uploadsThatStartAsFetchesDoNotAccumulateSpareFiles`.
