# Other local users could read a data directory

A model tester found that under umask 022, without the package's units, the ledger, the models and backups were readable by everyone. SQLite and Ratis create their own files, so the directories are closed instead: `DurableFiles` creates them with mode 700, and `DirectoryLock` removes the group's and others' access from an existing data or backup directory. A mount point that belongs to another user stays as it is. A umask in the launcher was rejected, since it would also close the rosters and models that commands write for others. Test: `DirectoryPermissionsTest`.
