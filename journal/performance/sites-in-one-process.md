# Many sites in one process, and a processor without AVX-512

## Problem

A contribution to `region.json` cost a site 185 to 200 ms, against a required 120, and one to `main.json` 380 ms. `tenth.json` took up to 8.1 s, against 8.

Two machines were used. *Idle* is a 32-vCPU Zen 3 with AVX2 that ran nothing else. *Shared* is a 32-vCPU Zen 5 with AVX-512 at a load of 25 to 400, where each variant ran once, and
unchanged code gave 48.7 and 49.3 s for the 320 releases of `region.json`. Profiles are from async-profiler.

**The main wrong guess was that both machines have the same profile.** With AVX-512 the kernels were a third of a contribution, and AES 5 ms. Under `-XX:UseAVX=2` they were over half, and AES 22 ms,
because the JDK then encrypts 16 bytes an instruction instead of 64. Profile a site with that option.

## Result

`3dfdb2ab` and `bc16441b` alternately on the idle machine. The latter has the changes to threads, heap and downloads, and the regions' first class archive, but not yet the smaller keystream.

| Figure | Required | Before | After |
| --- | --- | --- | --- |
| `region.json`, site CPU for each of 320 releases | 120 ms | 253, 195, 194 | **168, 167, 173** |
| Its site process, peak MiB | | 2,425 to 2,525 | 1,354 to 1,364 |
| `tenth.json`, 3 rounds with a `period_s` of 14, worst round | 8 s | 8.35, 7.90, 7.87 | 7.34, 7.32, 7.39 |
| Its site CPU, s | | 107, 90, 93 | 79, 77, 77 |

One run each on the shared machine with `-XX:UseAVX=2`, `3dfdb2ab` against `7b66b207`, which also has other roles' changes: 8 sites with a dense model of 30M values used 41.3 and 33.2 s in 4 rounds, of which the segments' threads
had 28.0 and 22.8. `bin/stress 12` passed in all 8 configurations at `7b66b207`.

## Threads and heap

`cpu_s.site` of `region.json` on the shared machine, with AVX-512:

| Change | Its own effect, s | Total, s | Kept |
| --- | --- | --- | --- |
| None | | 48.7, 49.3 | |
| The serial collector, 2 carriers and 2 compiler threads | Collector 3.4 to 3.7, nearly all page faults; carriers 8.1 to 5.8 | 43.6 | No: a full collection of a training heap would stop every site |
| That, with a region's late C2 and fewer profiles | Compilers 5.7 to 2.8, kernels 14.8 to 22.8, collector 3.7 to 7.5 | 51.9 | No: the vectors are boxed for longer |
| G1 with 2 threads instead of 23; 3 carriers; an event loop for 50 sites instead of 20 | Collector 2.9 to 1.5; carriers 7.7 to 7.2 | | Yes |
| C2 inlines no provider lookup, Netty pipeline or thread pool into Nareva's methods | C2 3.3 to 1.4. `StallDetector.flush` and `Keystream.createStream` had taken over 0.5 each. | 45.6, with the row above | Yes |
| G1 grows the heap only on demand | Peak memory 2,285 to 1,123 MiB; system time 11.9 to 7.7, of which the profiler's share is unknown | 38.6 | Yes |

G1 takes its young generation from the top of the heap, so each expansion moved it to pages that had never been touched. In a virtual machine such a page costs a fault in the host too, which a sampling
profiler mostly misses: it saw 1.3 s. Such a heap is 60% full of model arrays, so marking now starts at 70%.

Three more changes were not timed by themselves:

- The model arrays are allocated at start-up. In round 1, each allocation had started a collection of about 30 ms. This moves CPU time out of `cpu_s`, and saves none.
- `bench` gives each process of several sites twice its share of the host's cores. The 7 processes of `main.json` had 224 model arrays, and as many threads in each of two pools; now they have 70.
- Regions announce a training copy of 125 kB or more, as they did weights, and sites fetch it between rounds. In `tenth.json` the last download of later rounds fell from 0.7 s to 0.2 or 0.3. A `period` of 0 gains nothing.

## Kernels

In ms for 4M values, from a driver that builds releases on one core of the shared machine. The roofline is for its Zen 5 with AVX2 and an idle sibling thread, and is an estimate.

| Stage | Work | Roofline | Before | After |
| --- | --- | --- | --- | --- |
| AES-256-CTR | 96 MB, now 48, at 7 cycles a block | 11, now 6 | 23.5 | 13.4 |
| Three fingerprints | 15M FMAs of 4 lanes | 2 | 8 | 8 |
| NTT and adding the mask | 5.5M butterflies of 4 lanes | 4 | 8 | 9 |
| The sampler, rounding and quantizing | 5 passes in the cache | 3 | 8 | 9 |
| Switching, packing, unpacking, norms and sums | 12 passes in the cache | 3 | 8 | 9 |
| Decoding the model, and reading the update | 4 passes over 16 MB | 4 | 7 | 8 |
| SHA-256, the file and the shares | | 6 | 8 | 8 |

"After" had more load, as the unchanged rows show.

| Attempt | Its own effect, ms | Kept |
| --- | --- | --- |
| Dither from a word for each block plus one for each index, instead of a word for each value, twice | 32 MB less keystream: about 7 with AVX2 | Yes. Privacy rests on the integer norm check alone, and pairwise independence bounds the retries. |
| The mask's checksum from the words that the mask drew | 16 MB less: about 4 | Yes. It no longer detects a word that changes between AES and the sum; the national norm check does. |
| Seven Huffman literals for a lookup; no branch for an exact weight | Fastest decoding 5.7 to 4.6 | Yes |
| Scalar loads instead of a gather in the alias table | 4.3 to 3.1, with AVX-512 | Yes |
| Keystream refills of 8 KiB | Within the noise | No |
| 48 random bits for a noise sample | Not built: at most 2, for a second sampler, since a large `sigma` needs 64 | |
| An NTT in floats | Not built: with the error term and more reductions, at most 2 | |

## The benchmark's own CPU

In a saturated run of `main.json`, the runner and the link proxies used 6 to 7% of all CPU. Over a third of the proxies' time went into connections that were closed at once.

| Change | Effect |
| --- | --- |
| A slow link's turn lasts up to 50 ms instead of 10 | By count, a straggler's upload takes 88 turns instead of 440. An upload's last byte arrives at the same time. |
| The host batches frequent events for 25 ms | The runner's HTTP threads, in `region.json`: 7.5 to 6.0 s |
| No C2 for the runner's JSON and HTTP code | Its compilers 5.6 to 3.0 s, in the dense run |
| The checker indexes events by type once | `CheckpointCheck` had scanned the history for each read: 7% of the runner's own samples, after the last round |
| The site's observer remembers a header that it found in the ledger | It would save 1.4 ms a release. Reverted: `PlantedBugTest` showed that it hides a ledger that becomes unreadable. |

The proxy still takes about 18 ms for a contribution, heartbeats included, against 26 under a much higher load before. Two thirds of that is in the kernel's TCP code and wake-ups. Longer turns on fast links would lengthen the round trip of HTTP/2's flow control, and so
slow the links. `splice` would save only the copies, under a tenth, and needs 4 more descriptors for each connection. Neither was built.
