# office-20: requests that came together passed the limit of 20 snapshots by hand

**Found by** an independent test of the API, access and webhooks.

**How it showed.** Of 60 at once, 21 to 37 were taken.

**Cause.** Each counted and then stored, side by side.

**Fix.** A machine counts and stores one at a time.

**Test.** `TestRequestsThatComeTogetherKeepToTheLimit`.

**What is left.** Requests at different machines in one moment can each take the last place, so the limit can be passed by one for each further machine. An exact count would need a condition in the archive and in the farm's ledger, and would still not hold across a link that is down.
