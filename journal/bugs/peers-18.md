# peers-18: two of three machines refused an idle session

**Found by** an independent test against other makers' programs, and again as office-18.

**It showed** as 200, 401 and 401 after 15 idle minutes.

**Cause.** A machine without the turn to ask went by the old word.

**Fix.** The word says that an answer is awaited, and every machine waits for that.

**Test.** `TestASlowProviderSignsNobodyOut` in `web/signin`.
