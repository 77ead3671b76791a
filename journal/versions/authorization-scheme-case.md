# `bearer` in lower case got 401

**Found by** a model tester. **Cause.** `ReadApi` compared the scheme exactly, but HTTP ignores its case.

**Fix.** Both schemes are compared in lower case. The token's comparison is unchanged.

**Test.** `DashboardTest.everyPathNeedsToken`.
