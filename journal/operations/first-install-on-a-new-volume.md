# A site on a new volume got no `policy.toml`

**Found by** a model tester. With `data_directory` on a new ext4 volume, the first `enrol install` failed for the missing policy.

**Cause.** Any entry of the data directory showed that the site had run, and such a site must not get limits that others chose. `lost+found` counted.

**Fix.** It no longer counts.

**Test.** `RosterProceduresTest.firstInstallOnANewVolumeWritesThePolicy`.
