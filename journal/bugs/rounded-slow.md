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

**What that left.** Printing each second's messages beside the samples taken showed more causes:

| Seed | What it was | Cause | Fix |
|---|---|---|---|
| 87500006, with the model's own values | A sample twice, so a warning was a nanosecond late | A second's start was resent out of turn. A steady value also looked like a resend, so the count proved nothing | A message that comes from an earlier time has the second's start, and needs no count |
| 87500009 | A needless mark. A unit test shows that the second could also go unheard | The count took a lagging leg's samples for the second's, since only its message showed the start | The first leg stays if both say the same. Otherwise marks and hearings go by a sample's first copy |
| 87500008 | A needless `ambiguous` | A birth came just ahead of its second, and forked dating's chain. One branch then lay on the other | Its copy in the backlog counts as the original, as with exact stamps |
| 87500008 | The check's fault | It ordered a second's samples by when they were sent, and so put a birth's first. The farm had the true order | It wants the order taken |
| 87500103 | A sample 12 s from its true time, unmarked | After a step back it equalled one of the first run. Its hole doesn't show among ten of one stamp | It goes with the newest beside it in its message (`keepWithSecond`) |

**Open: rounded times from a wrong clock.** Seed 87500103 fails, and with `-draw line,mqtt,sparkplug,clocks` so do five or more of 87500200 to 87500209. None is traced.

- A record lists one whole second as `source_silent`, though its samples came (87500103, 87500201, 87500203, 87500204, 87500207). Whether it also lacks them is not known. The words are those for a slow sensor, so `newChecker` in `assemble/check.go` has found a usual spacing far above the period.
- A record lacks a sample taken at an hour's step back, and doesn't list it (87500202).
- Some alerts are late, by 1.8 s in 87500103.

The test's gateway rounds before it adds its clock's error, so in 87500204 and 87500207 stamps are not whole seconds, and `MayBeRounded` doesn't take them. A real one would round last. The others' are whole.

**Wrong guesses.** Dating's step was blamed for 87500009, where dating marked nothing. The order of arrival was blamed for the values of 87500008.

**The limit.** The count proves nothing in a second that lacks samples, so a copy out of turn is kept there, unless its message shows that it begins the second. In one with more than the rate allows, a return can pass for a copy: if it is another edge's first sample, or two values return in a row.
A whole message that repeats the latest samples is a resend, as on any gateway. Sensors of over about 500 Hz may have too many samples to count.

**Tests.** `TestTheRateTellsCopiesFromReturnsInARoundedTime`, `TestOneEntryMayHaveBothLegs`, `TestARoundedTimeIsNotSettledWhileAnEdgeMayHaveMoreOfIt`, `TestRoundedStampsAreASecondApart`, `TestALegThatLagsDoesNotMarkWhatCameOnTime`, `TestBirthsAheadOfRoundedStampsMarkNothing`, `TestARoundedSampleThatEqualsOneOfTheFirstRunStaysWithItsMessage`, and `TestRoundedTimesInSlowMessages` in the simulation.
