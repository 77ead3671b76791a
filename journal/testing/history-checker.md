# The history checker and the link proxy

The checker has to run inside timed benchmarks with 1,400 sites and 4M values, on histories from several machines, and
must not blame the system for what a legitimate fault does. Figures are from a 32-core AMD EPYC virtual machine that other
builds were loading (load average 30 to 60), taken with throwaway drivers, so they are pessimistic.

## Checking the sum without keeping the releases

A round's releases are 22 GB. Each site's observer keeps one secret linear form mod 2^64 instead. A table of 4M
coefficients would be 32 MB, so a coefficient is the product of one for the index in a block and one for the block:
0.7 ms for a release. The system's own fingerprint was not used, because it is public and is code under test.

A release is tied to a header by order: the last draw before the header first appears. Tying them in the site's
`Recorded` event would lose the release of a site killed between its ledger commit and that event.

## No clocks

The first idea was to excuse a missing region or copy when a fault's time interval overlapped the round. That needs
comparable clocks. Faults now carry the newest opened round instead, and reads carry their process's sequence number. The
price is leniency: a disk fault in any later round also excuses that replica at a version's first read.

## What is not a violation

- Two headers for one round, if the site lost its disk before the first was reserved. No payload byte had left.
- One copy of a version just after a wipe. The wiped replica counts towards the majority.
- A missing region while the national tier was cut off. The first rule excused only the region's own outage.

## Searching for the marker

Searching a 256 KiB chunk takes 0.35 ms, so a whole 12 MB payload would add 16 ms to a regional budget of 90 ms. The
first MiB, the last chunk and 1 in 16 others come to about 3 ms.

## The proxy

One 100 Mbit/s link with a 40 ms round trip moved 12 MB in 1.02 s (ideal 1.00), and echoed in 42 ms. With 1,400 links and 2,800
connections it carried 3.3 to 3.7 GB/s at about 1 CPU second for each GB. Under that machine load,
200 links took 1.14 to 1.45 s for the 1.00 s transfer. The guess was that pipes were too small to make up for a late event loop. Adding
30 ms of buffer showed no gain at a higher load, so the cause is not established, and at 400 Mbit/s it broke the
backpressure test; the extra buffer is now at most 384 KiB.

With that limit and 3 connections on each link (one busy), 200 links moved 36 MB each in 2.93 to 2.99 s (ideal 2.92), and
1,400 links with 4,200 connections saturated the 8 event loops at 4.7 GB/s. That is about 375 links at the full 100 Mbit/s,
so on one machine the proxy, not the links, limits a round in which all 1,400 sites send at once.
