# rounded-slow: samples with rounded times are doubled, marked or left out

**Found by** seed 87500002, with one connection too. A gateway rounds a 10 Hz sensor's times down to seconds, so its messages end in the middle of a time.

**A wrong guess.** We suspected that dating saw a clock's step. In that seed it moved nothing. There were four causes:

| Seed | Cause | Fix |
|---|---|---|
| 87500002, 87500006 | Only a repeat of a time's latest samples was a resend. A frozen edge's old message, a birth and a resend out of turn all passed for a value's return | Each leg's samples of a second are counted against the declared rate (`series/rounded.go`) |
| 87500002 | An edge that was away had the start of a second. The hole ended just before that time, so only the hole was pulled again | Such a time is open for as long as the edge is away |
| 87500004 | One entry had both legs' messages, and was read as one leg's | Messages are parted by leg |
| 87500008 | Dating's usual step left out equal stamps, so the leaps between two legs made it 4 s. A birth then joined a chain, whose backlog lay on it and was marked | Rounded stamps are a second apart |

**Options for the first.** To drop any repeat once a later time has come loses returns in a backlog that comes newest first. To take each edge for a leg loses them with a gateway that picks an edge for each write. The count needs neither.
At first an exact count also overruled a whole message's repeat. A leg that resent, and then ended, made up ten by chance in 20 of 20,000 drawn twins, and now in none.

**Open.** Seed 87500008 still lists a shorter span as ambiguous, and has two steps' values that the checker disputes, both at a whole second. Neither is traced.
The values may only show the order of arrival, if both legs resend a second's first sample after the rest. A message that `opens` could then go first. Births ahead of backlogs are the suspect for the mark.

Seed 87500009, a twin on line protocol, marks timely samples `unverified`. It did not before the change to dating's step, which may be the cause. With the model's own values, 87500006 has a warning with another value.

**The limit.** The count proves nothing in a second that lacks samples, so a copy out of turn is kept there. In one with more than the rate allows, a return can pass for a copy: if it is another edge's first sample, or two values return in a row.
A whole message that repeats the latest samples is a resend, as on any gateway. Sensors of over about 500 Hz may have too many samples to count.

**Tests.** `TestTheRateTellsCopiesFromReturnsInARoundedTime`, `TestOneEntryMayHaveBothLegs`, `TestARoundedTimeIsNotSettledWhileAnEdgeMayHaveMoreOfIt`, `TestRoundedStampsAreASecondApart`, and `TestRoundedTimesInSlowMessages` in the simulation.
