# `save_weights` froze none of an iterator's names

**Found by** a model tester. With a generator as `frozen`, the next version had noise in every frozen value.

**Cause.** The check for unknown names consumed the iterator.

**Fix.** The names are read once, into a set.

**Test.** `test_save_weights.py::test_freezes_the_names_of_an_iterator`.
