# screen-10: a try on last month says 0 alerts where there is too little to judge

**Found by** an independent test of the pages in a browser, on a cluster three minutes old, and with `rolling max` on imported means.

**Cause.** One period with a value made a turbine tested.

**Fix.** It needs results for as much of the time as a window does, and for long enough in a row to meet a `for`. The headline gives the share if it is under 99%.

**Test.** `TestTryingOnTrendsCountsOnlyWhatTheyShow`.

**Cost.** None.
