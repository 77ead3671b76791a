# A region vouches for its hospitals

## Problem

The root key's holder had to confirm each request's fingerprint with its sender: 6,100 calls by one person to strangers, on which the privacy guarantee rests.

## Options

| Option | Verdict |
| --- | --- |
| A delegated key with which a region enrols sites online | No root step, but a stolen key invents hospitals at once, and every verifier needs a second kind of member. |
| An unsigned archive with one hash | The hash binds the requests, but nothing binds them to a region. |
| A new role and key for the administrator | One more key a region to enrol, store and revoke. |
| A batch signed by one of the region's replicas (chosen) | No new key. The root still signs one ordinary roster, so nodes, readers and auditors are unchanged. That roster is the one answer for everyone. |

The root's command applies the rules again, whatever made the batch: only sites, of the voucher's region, under ids that no listed or removed site has, without a size class, and never as a replacement. It checks the voucher against the final members, so a replica that the same roster revokes cannot vouch. A region's replicas are not in its batch, because a voucher could then enrol its own successors.

A dishonest administrator can invent hospitals in its region. The threat model now names that assumption.

## Manual steps

Counted from the manual for 6,100 hospitals, 300 regions of 3 replicas, and 13 other members. A step is one command or one confirmation by a person. The earlier figure of about 24,000 is 4 steps a hospital, and omits installing the software, sending files and the servers, as the first row does.

| | Before | Now |
| --- | --- | --- |
| Enrolling the hospitals | 24,400: request, confirmation, install, start | 18,900: request, confirmation, accept and start, and for each region a batch and its confirmation |
| Enrolling the 913 other members | 3,652 | 2,739 |
| Fingerprints that the root key's holder checks | 7,013 | 1,213: a batch and 3 replicas a region, and 13 |
| Parties that the root key's holder calls | 6,413 | 313 |
| Every two years | 7,013 requests, 6,100 of them from hospitals | 0 |

The total fell by less than a quarter, and part of that is the package's single command to accept and start. Somebody must still confirm each hospital: the batch moves that to an administrator with about 20, and lets 300 of them work at once.
