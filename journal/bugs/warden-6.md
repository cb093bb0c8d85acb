# warden-6: a pager's key that was changed outside its hours never got an unanswered alert

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** The new key had no trigger when the hours began, and the webhook showed no failure.

**Cause.** The page for the new key was taken for a reminder, and dropped since another would be due. PagerDuty gets none.

**Fix.** Each of its triggers waits for the hours.

**Test.** `TestAKeyThatIsChangedOutsideTheHoursIsPagedAsTheyBegin`.
