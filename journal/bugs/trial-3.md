# trial-3: `trends export --until DAY` leaves that day out

**Found by** an independent trial from the manual alone.

**Cause.** Two commands each read a day in their own way.

**Fix.** One function reads the end of a search.

**Test.** `TestTrends` in `cli`.
