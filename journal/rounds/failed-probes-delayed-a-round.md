# Failed first probes delayed a round by 67 s

In one of two runs of a region of 500 on real hosts, round 2 took 96 s. Every release was built within 5 s, the leader received almost nothing, and the first site paid after 65 to 70 s. Nothing was wasted.

**Cause.** The first series of probes measured no useful rate, and the next was due after a sixteenth of the deadline, which is 67.5 s. Why the first series carried so little is unknown: the sites' logs were not kept. Its 8 senders are those that the previous round left out, here its dropouts.

**Fix.** The interval is half of the round's age, from 6 s up to that sixteenth. `AdmissionPolicyTest.failedFirstProbesDelayTheGrantsInProportion` fails without it. It was not run again on real hosts.
