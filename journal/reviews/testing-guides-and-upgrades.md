# Following the guides, and upgrading formats 1 to 4

A model tester who had seen none of the code followed the guides and the changelog at commit `243b6da6`. Everything ran once, on one loaded machine.

## The guides

The Debian package was installed in a booted Debian 12 container. One site, one regional replica, one national replica and one key holder ran under their units, and the other members by hand. These worked: enrolment with a vouched batch of 9, named readers, a Parquet import, the privacy commands, the local model commands, a task, a query, evaluations of a built-in and an own model, the backup units, the Python package from `pip`, the audit, and `demo`. The network of `neural-networks.md` trained 4 rounds, sandboxed under the site's unit. The other 7 sites ran it with `sandbox = "none"`, because bubblewrap failed on the container's read-only `/proc/sys`.

| Failure | Cause | Change |
| --- | --- | --- |
| `runuser -u nareva -- nareva model get SITE -o FILE` in `/root` reported success, and wrote to `/tmp/hsperfdata_nareva`. So did `roster keygen` in an unreadable directory. | The JVM enters that directory to create its counters' file, and cannot return to one that it cannot read. The first symptom was "no such file" for a file that existed. | The launcher passes `-XX:+PerfDisableSharedMem`. |
| With `privacy.share = 0.4`, `status` and `ledger` forecast 20 rounds for a plan of 8. | They divided the whole cap by the allowance. | `status` ends at the share. `ledger` prints no date, since it depends on tasks that may not exist yet. |
| After a lost disk, `restore` and `nareva-service start` failed. | The site's user cannot create its data directory. | The guides create it. |
| `roster sign` refused a settings file with only `name`. | The page was out of date. | It lists the required keys. |
| A site that had imported Parquet declined a new task, and its log suggested an import that would have read the older CSV file. | Only a person can import from that source. | The message and the pages say to repeat that import. |

Left as it is: `task list` counts refused rounds for `main`, and a finished `main` opened two more rounds, both refused at no cost, while other tasks ran. Concurrent `ledger` commands can log a harmless stack trace from SQLite's clean-up of `/tmp`.

## Upgrades

Each of `5d5af29`, `2dc7599`, `7ac1c93` and `50c8c4a3` trained 18 sites with CSV records in two regions, at dimension 300,000. Formats 2 and 3 came from `init`. Formats 1 and 4 came from enrolment, with an `http.token`, a revoked site, and a renewed member of each role. The new code ran from the unpacked archive.

In all four, every version's weights, record, manifest and aggregate kept their hashes, and every ledger its rows. Training continued, and the audit passed from the old state file and from a new one. The revoked site failed its handshakes. Predictions were identical for formats 2 to 4; a file of format 1 first needs `model declare`, which was not run.

Then all national disks, one region's and one site's were emptied, and the old release's backups restored. All versions returned with their bytes, and training continued. The site adopted its exact total, except in format 1. There the script had stopped during a paid round, so the spend was rightly in doubt.

The federation of format 1 also replaced its token by named readers, and rekeyed 8 members without a restart, among them all national replicas. It trained again after a restart without their first keys.
