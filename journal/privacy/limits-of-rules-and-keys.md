# Limits of task rules and signing keys that remain

A model tester listed these from the project's records. The options were weighed on paper, and none was built.

| Limit | Option | Why not | Bound |
| --- | --- | --- | --- |
| A rule's `columns` does not restrict its `trainer`. | Give the trainer only those columns. | The hospital writes both keys, and the operator cannot change the command. It would break trainers that follow the manual, and a trainer without a patient id gets the unparsed file. | The release has the same noise whatever was read. The privacy report says "any column". |
| A prefix rule limits each task, and not their number. | A total for each rule | It is a new key, and a site that has lost its ledger cannot divide its recovered spend among rules. | The cap. Rules with exact ids bound the total by their shares. |
| A member whose certificate of 0.4 had expired works again, and no signing key expires. | Refuse such a member. | Release 0.5.0 has admitted it, and no node can tell an abandoned key from one in daily use since then. Refusing would stop every member 730 days after its enrolment. | A roster that revokes or removes it |
