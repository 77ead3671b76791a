# Online backups, and replacing the root key

## Backups

A backup was a `tar` of a stopped node, and a stopped replica leaves its group without a spare. The options were compared on paper.

| Option | Verdict |
| --- | --- |
| Copy the files in a safe order | Ratis renames, truncates and purges segments, so no order is safe. |
| Ask the replica for a snapshot | A restore would have to fabricate Ratis's files, and a stopped or fenced node could not be backed up. |
| **Read the mutable files until two reads agree** | Chosen. The result is a state that a crash could leave, which the start-up path already handles. It needs no code in the node, but it needs a gap between commits. |

Payloads are named by their hash, so listing them suffices inside that gap, and a later backup skips them without reading them.

## Root key rotation

| Option | Verdict |
| --- | --- |
| Pin the new key in every `node.toml` | 1,500 edits and restarts, and earlier rosters, which the audit needs, would no longer verify. |
| Sign one roster with both keys | A node or reader that missed that roster could never follow. |
| **Every roster carries each key's signature on its successor** | Chosen. One file verifies under any of the keys. Each rotation names its first roster version, so earlier rosters stay valid while later ones of the old key are refused. |

A verifier that pins the old key and has seen no later roster cannot be protected from that key.
