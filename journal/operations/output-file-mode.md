# Replacing an output file changed who can read it

**Found by** a model tester, as a lead.

**How it showed.** `model get -o FILE` turned an existing file of mode 0644 into 0600, so a scoring service under another user lost its model.

**Cause.** The output is written to a temporary file and renamed, and took that file's attributes. `model export`, `recalibrate`, `finetune` and `declare` did the same. Java's
`ModelReader.downloadArtifact` erred the other way, and made a private file readable as the umask allows. Python kept the mode, but gave it to the writer's group.

**Fix.** `OutputFiles` and Python's `replace_file` copy the group, owner and mode to the complete temporary file, before the rename. If the group cannot be kept, the new group
gets no more than all users had. The commands' new files still have mode 0600. Keys, a node's state and the auditor's state do not use this path, and stay private.

**Rejected.** Keeping the mode in `DurableFiles.write`: a node's file that was once opened up would stay so. Writing in place: a failure would destroy the previous model.

**Cost.** A fine-tuned model that replaces a readable file is readable, as with `cp`. ACLs are not copied, since Java has no API for POSIX ACLs; the mask of one becomes the group's mode.

**Tests.** `OutputPermissionsTest`, `OutputFilesTest`, `ExportCommandTest.newOutputIsPrivateAndAReplacedOneKeepsItsMode`, `ModelReaderTest.replacedArtifactKeepsItsMode` and
`test_keeps_the_owner_and_the_group`.
