# K25: `doctor` passed a corrupt ledger

A model tester truncated `ledger.db`. The site refused to start, and `doctor` exited with 0, since it never read the ledger.

It now reads it with the code of `ledger`, which is safe beside a running site. A corrupt, foreign or unreadable ledger fails, and so does an open doubt, under which the site declines every round.
An exhausted budget is a warning. Test: `PrivacyReportTest.doctorFailsACorruptLedger`.
