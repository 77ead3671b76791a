# A removed hospital could return under a new id

A new site needed an organization code while a removed site was absent, but the removed one needed none, so nothing was compared, and the spend started at zero. A model tester listed this from the known issues. `roster sign` now requires both codes. Only signing checks that, so stored rosters are unaffected. Test: `EnrolmentInputTest.newSiteNeedsTheOrganizationOfEachRemovedSite`.

A hospital can still enrol a second id while its first is listed without a code, and then has one cap for each. Keys, addresses and ledgers are all new, so only the enrolling person can link the ids. Requiring a code for every site was rejected: it adds a step to each enrolment, and still rests on that person.
