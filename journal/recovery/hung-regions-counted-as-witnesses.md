# Regions with hung disks counted as witnesses

**Found by** a model tester, who froze the file systems of 2 of 3 regions between rounds.

**Symptom.** A spec was issued 37 s later, and the third region's 10 sites paid. The version was served only after the disks returned. That breaks P9.

**Cause.** The national leader counted every connected region among those that can store the result. A region's report and its status need no disk.

**Fix.** A region reports a blocked disk, by the signal that already withdraws its check-in, and is then not counted.

**Test.** `NationalPolicyTest.regionWithABlockedDiskIsNoWitness`.
