# Upgrading from format 1

## Problem

Everything that `5d5af29` stored must open in later releases, and a node that an upgrade missed must spend nothing. That release has no protocol version, so it would
have joined rounds whose rules it does not know.

## The fixture

`cli/src/test/stored/format-1.zip` was written by that release's own commands. Building the old code in each test run would test the same, but needs the history and a minute.

A snapshot needs 2,048 log entries. The first attempt ran rounds with no site up, expecting 9 refusals a second as in a finished federation. After 9 minutes there
was no snapshot. A refused check-in is logged too, so `FillLogs` sends those. The roster's ports are signed, so the test overrides them in each `node.toml`.

## Refusing a missed node

| Option | Verdict |
| --- | --- |
| Rename the gRPC services | On paper. Both sides would see only `UNIMPLEMENTED`. |
| A request header that servers check | On paper. An old server would still answer a new client. |
| A header in both directions, and a range of method codes for each version between replicas | Built. The refusal is retryable, so an old site keeps retrying and logs its text. |

One rehearsal on the fixture left a site, a regional replica and a key holder on the old release. `status` showed both servers as `outdated`. The old site and replica logged
that an upgrade was needed; the old key holder logged no warning. The region waited for its replica, and the old site's ledger did not grow. The old release refused the migrated replica
directory and ledger.

A mistake: the empty state first had format 2, so a format-1 log would have been replayed under format 2's guards. The format now rises with the first applied command of format 2.
