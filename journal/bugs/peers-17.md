# peers-17: one slow refresh signed a person out

**Found by** an independent test against other makers' programs.

**It showed** with a refresh of 5 s, and tokens that work once.

**Cause.** It was given up after 4 s, and the new token was lost.

**Fix.** A request waits 4 s, and the refresh goes on for 30.

**Test.** `TestASlowProviderSignsNobodyOut` in `web/signin`.
