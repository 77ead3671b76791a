# `audit` failed on an honest history after a national restore

**Found by** a model tester. After the loss of all national disks, versions 1 to 64 were listed as lost, but the region still had the inputs of 33 to 64.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With both tiers' URLs, exit status 3: "the JSON contributions differ from the manifest" | The description came from the tier without the manifest | A description without contributions is accepted for a version that a signed record lists as lost |
| With the region's URL, exit status 2 on a temporary file | The result of downloading the weights was ignored | The version counts as lost, for its successor and for later audits too |
| `--site` said that a site of the lost versions was in none | The summary ignored them | It says that the site may be in those |

**Still open.** The same restore lost the files of an approved version outside the regions' window. Keeping them there was not attempted, for lack of time.

**Tests.** `SignatureAuditTest.versionsWithOnlyTheirInputsStayLostUntilTheirBaseReturns` and `AuditSummaryTest`.
