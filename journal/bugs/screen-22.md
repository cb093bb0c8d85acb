# screen-22: a sign-out that failed left no way to end the session

**Found by** an independent test of the pages in a browser.

**It showed** at an edge with no quorum: an error, and then the sign-in form. A copy of the cookie went on working.

**Cause.** The cookie was deleted before the session was.

**Fix.** It stays until the session has ended, and the answer says that the person is still signed in.

**Test.** `TestASignOutThatFailsSaysSoAndKeepsItsCookie` in `web`.
