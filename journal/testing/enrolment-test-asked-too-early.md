# A test ran `doctor` before the site had the roster

**Found by** a model developer, when `EnrolmentTest.sitesDeclineARosterWhoseBudgetExceedsTheirPolicy` failed under load. The later tests of the class then timed out, since it had left its roster in effect.

**Cause.** The test waited for any site's decline, and then ran `doctor` at one particular site. Two declines end a round of 9 sites, and each site fetches the roster by itself.

**Fix.** It also waits until that site has the roster. The assertion is unchanged.
