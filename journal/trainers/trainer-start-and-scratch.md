# What a site settles before its trainer reads a record

**Problem.** Once a trainer may have read a record, its failure must stay hidden, so the site pays. Two failures that no record causes were paid for: a process that could not be created, and a disk that was full during the run.

**Start.** A shell in the sandbox checks that the program exists, sends one byte, and then starts the command, whose own output goes to another pipe. A failure before that byte is free, and the site probes
its sandbox until it works. Catching only the exception of `ProcessBuilder.start` would miss every failure of bubblewrap. An exit status such as 127 cannot serve, because a command could choose it by a record.
A script that its interpreter cannot find is still a crash of the trainer.

**Space.** The options were:

| Option | Result |
| --- | --- |
| Allocate the output file in advance | Not built. A trainer truncates or replaces it, which frees the blocks, and a copy-on-write file system needs new ones. |
| A directory in the host's `/dev/shm` | Not built. It is shared and often small, and a crash would leave weights without noise there. |
| A tmpfs of the sandbox, from which the shell pipes the output to the site | Kept. The site also no longer opens a path that the trainer controls. |

Reading the code found a second cause: when the log could not be written, the site closed its pipe, and the trainer's next message killed it. The site now discards the rest.
`diskThatIsFullDuringTrainingDoesNotFailTheTrainer` fills a real file system. Without a sandbox the output stays on the disk.

**Shared cores.** A site that waits for another's trainer cannot hide that trainer's time. A warning became a refusal, except in trial federations.

**Rounded weights.** The national tier cannot know which sites have an own trainer, but the signed version names both files. Such a site now downloads the weights, as a reader does, in place of the training copy.
