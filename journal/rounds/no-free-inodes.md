# Sites paid in every round while the national disks had no free inode

**Found by** a model tester, on ext4 images.

**Cause.** The disk probe overwrote one file, and the summaries went into recycled files. Only a version's files needed new inodes, and those are written after the sites have paid.

**Fix.** The probe also creates and deletes 12 empty files, which is more than a version has. With one, the inodes that a failed round frees would pass it.

**Cost.** 24 metadata operations in each probe, without an fsync.

**Test.** `FileFaultsTest`, scenario `NO_FREE_INODE`.
