# `save_weights` refused extra state without naming it

**Found by** a model tester, as a lead. A PyTorch module whose `get_extra_state` returns a dictionary raised "Cannot cast scalar from dtype('O')". A buffer with `-inf` was refused by name, but no document said so.

**Cause.** NumPy's conversion error was passed on.

**Fix.** Both refusals name the entry and a remedy, and the package's README states them. They stay refusals: sites decline a model that is not finite, and dropping an object silently could publish an incomplete model.

**Test.** `test_refusal_names_the_unsupported_entry`.
