# From the last regional seal to the key sum

## Problem

On 97 machines (`main.json`, one run of 5 rounds at `baa5c0a2`), a reader saw a version 1.20 to 1.95 s after the last regional seal.

| Step | Seconds |
| --- | --- |
| Last seal to the last summary's acceptance | 0.35 to 0.79 |
| To the committed manifest | 0.03 to 0.09 |
| To 5 approvals | 0.10 to 0.19 |
| To the saved version | 0.18 to 0.30 |
| To a reader | 0.37 to 0.77 |

## Changes

Their gains are counted from the code. None was timed by itself.

| Change | Removes from the path |
| --- | --- |
| A region forwards its last shares at its seal, while it writes and uploads the summary | A round trip to the key holders and the opening of those shares |
| The entry that accepts the last summary also seals the list | One national commit: a round trip and an fsync |
| `Approve` names each header by its site id, and gives the whole manifest's hash | 1,260 signed headers sent again to each of 7 holders. A holder that rebuilds other bytes gets the whole manifest. |

## Rejected on paper

| Option | Why not |
| --- | --- |
| Ask for approvals while the seal commits | A key approves one manifest. A successor with another list would lose a paid round. |
| Sign a record before its commit | A round that is then refused would leave two signed records with one number. |
| Serve a version once the regions store it, without committing that | A new leader could not answer `latest` until it had reached half of the regions. |
| Name a header by its signature | Three times the bytes of a site id, and unique only if every site's key is honest. |
| Accept a summary after 5 clean answers, without waiting up to 100 ms for the others | The other holders' reports of unopenable shares would be lost to the operator. |
