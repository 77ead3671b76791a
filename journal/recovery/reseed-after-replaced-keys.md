# A reseed could not adopt the records of replaced national keys

**Found by** a model tester. The national group and all key holders lost their disks, and an emergency roster replaced the national keys. `reseed` never finished, and the waiver that `status` named took `latest` from 4 to 0, although both regions had every record.

**Cause.** The leader verified a region's last record with the newest roster only. So did each replica before it endorsed that record.

| Option | Result |
| --- | --- |
| Verify with the roster that the record names | The group signs a record again after each change of its keys, so that is not always the signing roster. |
| The region supplies the signing roster | A region stores only its active and published roster, which the emergency has replaced. It would need a further stored file for each head. |
| Always accept former keys | A dishonest leader with the keys from `init` could have any record signed at any time. |
| Each roster lists the former national groups, and their keys count only after a seeding | Chosen. The root signs the list, so no ancestor has to be fetched or checked. |

**Fix.** [national-restore.md](../../docs/design/national-restore.md#empty-holders) has the rule. Each replica asks the holders itself. It requires 3 reports of a seeding, since 2 holders may lie.

**Revoked keys count for nothing.** A revocation says that someone else may have the key, and with a majority of such keys one region could supply any history. If the record's majority needs a revoked key, the reseed waits, and `status` says why. Nothing that the servers store can tell such a record from a forged one, so the root decides: `roster sign --adopt-record` lists its hash, which then stands in for the majority. That also covers keys that 0.5.0 replaced. The hash could have gone into the reseed order, but the holders have consumed that before the regions are asked, and a roster already reaches every replica.

**Cost.** A roster grows by about 50 bytes for each national replica with each change of that group. Rosters of 0.5.0 have no list, so it starts with the keys that the first later roster replaces. During a reseed, replaced keys that were never revoked are trusted again.

**Tests.** `SeedingTest.reseedAdoptsRecordsOfReplacedNationalKeys` and `reseedAdoptsARecordOfARevokedNationalKeyOnlyIfTheRootNamesIt`, `FormerNationalKeysTest`, and `reseed_after_rekey.py`. The first used to remove signatures from the regions' replies, and now replaces the key.
