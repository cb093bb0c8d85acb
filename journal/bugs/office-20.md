# office-20: requests that came together passed the limit of 20 snapshots by hand

**Found by** an independent test of the API, access and webhooks.

**How it showed.** Of 60 at once, 21 to 37 were taken.

**Cause.** Each counted and then stored, side by side.

**Fix.** A machine counts and stores one at a time.

**Test.** `TestRequestsThatComeTogetherKeepToTheLimit`.

**That was not all.** Requests at different machines in one moment could each take the last place. HQ's count is now a condition of its batch, and a farm's ledger counts as it applies the request. `TestRequestsAtSeveralMachinesKeepToTheLimit` shows both.

**No fix is possible across the link.** The manual lets either end take requests while the link is down, and each then has the same input whether the other has taken 20 or none. To share the places out would refuse requests that are within the limit. So each end keeps to it, and a farm has 40 at worst, all of which are saved.
The manual states the limit as 20 at each end, so it is no known issue. `TestEachEndKeepsToTheLimitByHandWithTheLinkDown` plays all three cases.
