# field-11: a refresh with no ID token signs the person out

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** Claims that never had groups were read as none.

**Fix.** If the groups came in an ID token, an answer with neither is no word, and the last one holds for its 15 minutes.

**Test.** `TestARefreshWithNoIDTokenIsNoWordOnGroups`.
