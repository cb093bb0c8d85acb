# office-3: an HQ with a full disk dropped its farms, and told nobody

**Found by** an independent test of the API, access and webhooks.

**It showed** with 10 MB left. After 110 s no webhook or pager had had anything.

**Cause.** The batch that queues `link_lost` was refused for want of room, and so was the record of a receiver's failure.

**Fix.** Both may use the room that is kept for deleting, as paging does.

**Test.** `TestAFullHeadquartersSaysThatItIsBlind` in `hq`.
