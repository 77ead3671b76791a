# The sandbox could show a renewed key

**Found by** a model tester. `keys-2/signing.key` was a symbolic link into a directory of `trainer.read_paths`, and the trainer could read it.

**Cause.** The check resolved each `keys-*` directory, but not the files in it.

**Fix.** It resolves them too. It skips a directory that the site cannot list: at first, such an unused directory stopped the site.

**Test.** `CommandTrainerTest.refusesToShowTheTargetOfARenewedKeysLink` and `sandboxAcceptsUnusedKeyDirectoriesThatTheSiteCannotRead`.
