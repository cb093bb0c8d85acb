# recheck-1: after a computer had slept, its page refused every sign-in

**Found by** an independent test of the fix of [api-3](api-3.md), which caused it.

**It showed** as "The request came too late", until a reload, if the session had ended during the sleep.

**Cause.** The page dated its deadlines by a clock that stands still in sleep, and put that right only from answers that need a session.

**Fix.** It counts by whichever of the computer's two clocks has gone further, and sends no deadline while it is signed out.

**Test.** "a page whose clocks have lost hours can still sign in", in `pages/test/handling.test.js`.
