# api-10: an account's 21st sign-in ends its oldest session

**Found by** an independent test of what leaves the system: a wall screen was signed out by 20 more sign-ins of its account, though a session is said to last 16 hours.

**Cause.** Sessions are in a farm's ledger, so they need a bound. It was 20 an account, and the oldest went first.

**Fix.** No sign-in ends a session. The bound is 1,000 an account and 40,000 in all, which is the total that there was, and a sign-in beyond it is refused with the reason. The cost is that a script which signs in with a password 1,000 times in 16 hours, and never out, shuts its account out until a session ends or the password is changed.

**Test.** `TestNoSignInEndsAnotherSession`.
