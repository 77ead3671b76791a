# A scrub pass took hours

[The review of the promises](../reviews/review-promises.md) found that damage can accumulate on several replicas. The scrub read a fixed 512 KiB/s, so a pass over 2,000 full-size versions took 9 hours.

Each pass now takes its rate from the stored size, so that it ends in an hour plus the time to read. The rate stays between 512 KiB/s and 16 MiB/s: without a maximum, a large history would compete with rounds for the disk.
With the old rate, `PayloadMaintenanceTest` fails with 8 h 53 min. It checks the schedule; no long history was run.

By arithmetic, 2,000 versions cost 4.4 MiB/s of reads and hashing. Under 1.8 GiB nothing changes. The window is shorter, but not closed: a file is still lost if every copy is damaged before any is checked.
