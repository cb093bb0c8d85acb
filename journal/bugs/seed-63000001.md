# seed-63000001: a check faults `not_dated` after a resend behind a birth

**Found by** one plain run of `TestSeedsOfSettings`. A first revision gave `not_dated` from 45.222 to 46.022 s, on a starved farm, and the check said that no stamps had gone back.

**That run was not repeated.** About 170 orders passed, most of them cut short at 70 s since they had no such doubt. So the cause is inferred, from a story that fails in the same words.
In one order that passed, a birth came at that very time, with a much older message behind it.

**In the story, the check was untrue.** A Sparkplug node's message is lost. The node connects again, sends a birth with its newest samples, and then that message.
The farm sees new samples whose stamps go back, as after a clock's step. The check went only by when each sample was first sent, which was before the birth.

**Fix.** A sample that is sent again behind a birth has gone back, if the farm's logs had no copy before then.
Counting every resend would need no logs, but would pass the untrue record of [seed-71003214](seed-71003214.md).

**What failed.** Stories with only a lost message, or a blackout, gave no `not_dated`. It took an open doubt, and a message that came over a second behind the birth.

**Tests.** `TestALostMessageThatFollowsABirthHasGoneBack`, `TestChecksTakeAResendForGoingBackOnlyIfItCameFirstBehindABirth`. The seed is unchanged.

**Later,** the seed failed in the same words, in CI's order, and that run was traced. A backlog's old samples were answered at 39.9 s. The next message was sent on time, and a starved edge read it 2.3 s late.
The farm can't tell that from the same clock's running on, so `not_dated` was true. The check went by the sending, and now takes that reading's time from the network: `TestChecksLetADoubtRunOnOnlyThroughWhatCameLateStraightAfter`.
