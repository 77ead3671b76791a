# Isolating readers from rounds

## Problem

A reader held one of 64 HTTP threads for its whole download. Through a region it also held one of a national replica's 192 download streams,
which regions need for each round's model.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| More threads and streams | Moves the threshold. |
| A virtual thread for each response | Fixes slow readers. Fast ones would copy and hash on the carrier threads of the round's handlers, which are not time-sliced. |
| Keep relaying, with a quota for readers | Protects rounds, but a few slow readers still keep all others out. |
| A cache at the region, asynchronous sends, separate quotas | Chosen. Jetty's file server also gives ranges and conditions. Javalin was then left with a few routes, and was removed. |

## What a first design missed

- A deleted file keeps its space while a reader has it open, and a pinned one keeps the newest version out. So eviction prefers files without readers, and otherwise truncates.
- A description has about 280 bytes for each site. 2,048 readers of different versions would exceed a region's heap, so computed responses are files too.
- Jetty's connection limit stops accepting, which is the same hang at a higher number. The idlest connection is closed instead.
- Jetty's file server ignores `If-Range`, and compares dates with the copy's modification time. Under `latest` that could join two versions or give a stale 304, so those headers are filtered.
- Readers of `latest` may share only a read that has not started. Joining a running one is not linearizable.
- A region sends nothing until it has the whole file. On a slow link that outlasts the 15 s timeout of `model get`, so it sends empty chunks while its fetches advance.
  HTTP readers get no such signal: the first may time out, the fetch continues, and a retry succeeds.

## Measurements

`bin/nareva up` on loopback, on a shared 32-core virtual machine with a disk: 4 regions of 3 replicas and 8 sites, 4,000,000 values, a period of 20 s and a
deadline of 40 s. Each slow reader takes the 16 MB weights at 80 kB/s. One run each.

| Scenario | 5d5af29 | Now |
| --- | --- | --- |
| 60 slow readers at each of 10 regional replicas | 3 of 3 rounds refused as `BELOW_FLOOR` | 3 of 3 saved with 32 sites |
| 70 at one regional replica: `latest`, then the weights | No answer in 15 s | 62 ms, 44 ms |
| 70 at one national replica: the dashboard's data | No answer in 15 s | 140 ms |
| 5,000 connect to one regional replica, which keeps 2,048 | Not run | `latest` in 11 to 30 ms; the round is saved; live heap grows from 25 to 32 MB, resident memory from 220 to 321 MiB |
