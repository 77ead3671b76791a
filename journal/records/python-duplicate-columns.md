# `read_patients` kept the last of two columns with one name

**Found by** a model tester, as a lead. On 0.4.2, `mrn,age,age` with the row `1,30,99` gave an age of 99 and no message. The Java reader rejects that header.

**Cause.** A row was a dictionary of the header's names, and only the id's name was checked.

**Fix.** A header that has a returned key twice raises `ValueError`. No data row affects that. Java accepts a repeated column that the model does not use,
and so does `read_patients` if the new `columns` omits it.

**Cost.** A trainer without `columns` now fails on a repeated column that it never reads. Omitting that key would have let `row.get` train on a default without a message.

**Tests.** `test_rejects_an_ambiguous_header` and `test_finds_declared_columns_as_the_built_in_trainer_does`.
