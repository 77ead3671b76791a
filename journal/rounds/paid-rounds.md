# Paid rounds

## Problem

Sites paid for rounds that could not produce a served version. After a power failure of all nodes, each region offered its stored spec, whose keys had existed only in the
key holders' memory. After a restore that left the newest version unserved, 9 rounds and 180 releases were paid with no version and no pause. And a leader that
passed the deadline during a recovery refused its round with "0 key holders answered", without having asked any.

## Options for a spec whose keys are gone

| Option | Verdict |
| --- | --- |
| Refuse the round in progress after every restart | Wastes the releases of an ordinary restart, in which the holders stay up. Not built. |
| A restarted region asks the national tier to confirm the keys | One more call, and a region must tell a restart from a failover. A region that joins late still gets the dead spec. Not built. |
| The national leader asks the holders twice a second, and no leader offers a spec that its tier above has not offered to it | Built. It costs 14 small calls a second during a round, and up to 0.5 s for sites that lack the spec after a failover. It also ends the round while sites still train, before they pay. |

The holders' status carries the key's hash. Asking for the key itself would make a restarted holder create one, and `status` would count that as usable.

The first version had a gap, which `LostRoundKeysTest` found once views were pushed: the national view of the refused round carries the spec, and a region took that as a
confirmation until it had committed its own refusal. It now requires a national round that is still collecting. Without the rule, that test's sites draw releases for the dead spec.

## The base version

A round used to open while its base was still being signed, so one unserved version could be followed by a paid round. It now opens only after the base is witnessed. Back to back,
that moves the time from the save to the witnesses out of the overlap with the next round. In return the opening carries the signatures, and a call of each region is gone.

## Repeated failures

A pause after 3 paid rounds would need an operator after any long outage. Waiting 2 and then 4 periods cuts the waste to a quarter and heals by itself. The count is
replicated state, because unpaid refusals can push the paid ones out of the 32 recent results. A round counts as paid once it has a spec: a site can pay without any header arriving.
