# An undeclared 999 or 1,234 is refused

A model tester saw a risk of 0.46 for 0.046 from a 999 that stood for a missing lactate. One hospital's `1,234` for 1234 doubled every hospital's risk at low ferritins. Both were read as numbers, without a message.

## Which nines

| Rule | Result |
| --- | --- |
| Any extreme of only nines, in over 1% of the cells | It refuses ordinary columns: ages from 18 to 99, a saturation of 99, a count that is capped at 9, and any single patient aged 99. |
| Only from 999 | It misses a survey's 9 and 99. |
| **From 999 by share alone; below that only with 5 cells, and a gap before it or three times the next value's count** | Chosen. |

The first version also refused a column of only 2 and 9, which an existing test had. A gap now needs a third value as its measure. A frequent 999 counts even below a larger value, so that one outlier does not hide it.

A 99 in fewer than 5 rows, a 999 in at most 1%, and codes such as -1 or 888 are still read as numbers.

## Which separators

A column is refused if each of its fractions could be a thousands group, and either no other column shows the notation, or it also has integers of three digits.

## Without a person

Whether a column is ambiguous depends on all its rows. If that decided a cell's value, one patient could change every other's, which the patient unit's bound forbids. So a command only accepts or refuses. Any other reader decides by the cell alone, and raises a local alert: nines from 999 are missing, and so is `1,234` under an undeclared decimal comma. `1.234` remains a fraction in a file with commas, because dropping it would empty most of an ordinary column with three decimals. A column that the import's command has accepted is read as that command read it.

Tests: `CellTypesTest`, and the regression case `answers/5`, which a warning no longer passes.
