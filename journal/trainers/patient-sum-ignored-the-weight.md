# An own trainer's patient sum ignored the site's weight

**Found by** a model tester. With 4 of 8 sites at weight 0.25, every version moved by 0.96 where each patient's update was 0.6.

**Cause.** The site did not scale its sum, but the averaging step divided by the roster's total weight.

**Fix.** The site scales its sum. A weight is at most 1, so the sensitivity cannot grow. Dividing by the site count instead was rejected, since the audit must reproduce stored versions.

**Cost.** A running federation with weights below 1 takes shorter steps once its sites are upgraded.

**Test.** `CommandTrainerTest.patientSumIsScaledByTheSitesWeight`.
