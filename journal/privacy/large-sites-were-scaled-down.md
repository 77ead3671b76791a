# Large hospitals were scaled down under the patient unit

**Found by** a model tester, on 0.4.2 with 1,330 sites of 20,000 records and 70 of 400,000, at epsilon 3 and 20 rounds. The signed evaluation had 3,169,010 records and a rate of
0.1026 +/- 0.0003. The truth was 5,457,410 and 0.1345, and the mean risk was 0.81 of it. An own trainer's step at 400,000 patients was 0.16 instead of 0.35.

**Causes.**

- The statistics' norm limit is a site's share of the modulus, in steps of sigma / 8.5. It falls as the roster grows, here to 28,000 clip norms, where such a site needs 155,000.
- `GradientScales` fitted an average site's gradient into the whole value limit, so a large site's was clamped.
- The Python package projected a sum to 2^16 clip norms. From the code: an own trainer of a sparse built-in model got the gradient query, whose limit is under 1 clip norm at 1,400 sites.

**Fix.** Under `privacy.wide_sums`, the statistics' grid shrinks until 400,000 clip norms fit. `B`, sigma and the cost stay those of the largest grid, so the proof only gains slack.
The gradient's modulus has 20 bits, and the scales use a twentieth of its limit. Own trainers always get the statistics query. The package projects at 400,000, and clips to 0.93 for the larger rounding error.

| Rejected, without being built | Why |
| --- | --- |
| Only parameters that old sites already accept | The statistics query has none. A larger record count would shrink the gradient's scales, but multiply its noise by 20. |
| A larger sigma | The cost would fall below the allowance, and the schedule counts the remaining rounds by it. |
| A new mechanism, chosen by the national leader | Sites would pay for specs that older key holders and replicas refuse. An older node cannot read a roster with a new key, so it never joins. |
| A new protocol version | It would stop rolling upgrades under the hospital unit too. |

A site of 0.4.2 still checked in under its old roster, and raised the floor. Regions now count only sites that report `supports_wide_sums`.

**Result.** Without noise, the tester's files give exactly 5,457,410 records and 733,810 positives. Three runs on 1,400 real sites gave rates of 0.1334, 0.1357 and 0.1350, each +/- 0.0009,
and mean risks of 1.01, 0.98 and 0.97 of the truth. So the tester's script, which requires one 95% interval to cover, failed twice, by 2.2 and 2.6 deviations in opposite directions. Four
other evaluations of those runs, both of a fourth run of 5 rounds, and the control covered it. In that fourth run's three statistics aggregates, the unused values had 1.000 to 1.005 of the
assumed deviation, and 94% to 96% of the sums of 18 were within their 95% interval. So the misses are probably chance.
The own trainer's step is 0.35. A federation of 0.4.2 that was upgraded and then changed its roster in mid-training passed `audit`.

**Cost.** A gradient upload has 18 bits a value instead of 14, and a summary 20 instead of 16. The AUC in `simulate`, at epsilon 3 and 20 rounds:

| Sites | 0.4.2 | With `wide_sums` |
| --- | --- | --- |
| 12 synthetic, of 500 records | 0.6570, 0.6552, 0.6570 | 0.6516, 0.6643, 0.6685 |
| Diabetes 130, 48 | 0.6761, 0.6755, 0.6740 | 0.6751, 0.6754, 0.6757 |
| 48 of 20,000 | 0.7465, 0.7465, 0.7453 | 0.7455, 0.7453, 0.7453 |
| 1,400 of 1,000 | 0.7518, 0.7522, 0.7517 | 0.7494, 0.7502, 0.7500 |
| 1,400 of 20,000 | 0.7751 | 0.7740 |

**Tests.** `LargeSitesTest`, `RegionalPolicyTest.siteThatCannotReadARosterWithWideSumsIsNotCounted` and `test_sum_of_400000_patients_is_not_projected` fail without the fix.

**What remains.** A roster without `wide_sums` keeps the old limits, and a sum above 400,000 clip norms is still scaled down.
`LargeSitesTest.rosterWithoutWideSumsKeepsTheWeightOfALargeSite` and `LargeSitesTest.siteOfTwoMillionPatientsKeepsItsWeight` are expected to fail.
