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

**With a wrong clock too,** five of six seeds failed. None of the causes was a failure to see that stamps are rounded, and the first three hold for other samples too.

| Seed | What it was | Cause | Fix |
|---|---|---|---|
| 87500103, 201, 203, 204, 207 | A silence that held nine of a second's samples | HQ checks a lane without its Stepped samples, so each pause began at a second's first. A right clock had that too, but the check took any span within one whole second | A silence begins after the samples that share its start, and says that times are rounded (`assemble/ties.go`) |
| 87500202 | Samples at a step were neither there nor listed | They were moved to 95 ms after the last of the first run, a time that was recorded as whole. Both of the twin's copies moved. Among the later entries each passed for a resend, so the span was said to replace nothing | An entry beside a later one of its times replaces (`news` in `source/late.go`) |
| 87500202 | An alert named 5 s as missing, and the farm had them | Those 95 ms passed for the sensor's pace, which put a hole in each second | A step between two offsets sets no pace |
| 87500202, 87500103 | Late alerts | A second run must fill just the time that the first leaves, and both had the second of the step. The watch also took a twin's copy for a shuffled backlog | Either size of step fits (`dating/takeover.go`), and the watch leaves out such a copy |

A second run shows at once only after three stamps, as a slow sensor's does. Until then it waits as in [clock-11](clock-11.md).
The test's gateway rounds before it adds its clock's error, so some seeds' stamps are not whole seconds. The count and dating don't take those for rounded.

**The last three,** with `-draw line,mqtt,sparkplug,clocks`. Two show only in some orders, and other orders of 87750200 showed a fourth.

| Seed | What it was | Cause | Fix |
|---|---|---|---|
| 87750200, order 3 | The rest of a second was `source_silent` for a revision | The frontier passed a second's first sample by 50 ms, so the rest came behind it and left no hole. Its replacement then waited for the clock's step | The frontier stops at a rounded time's last sample, and a hole begins there (`mayGetMore`) |
| 87750200, order 4 | A sample 12 s from its true time was `as_sent` for a revision | Its value was in the first run too, and the other leg's copy of that passed for its first copy | Each turn of a value has its own copy (`firstCopy`) |
| 87750204 | Nine samples twice, after a step back of 2 s | The second run began with the first one's value, alone in its message, and so passed for a resend. The other leg had it, and all that followed there counted as new | A whole second's start that goes on with new values begins another run (`beginsAnotherRun`) |
| 87500209 | A silence dated 1.1 s late | A twin's copy of a rounded second is logged for the count, and so was heard | Its primary marks it (`markLagging`) |

To have `noteChanges` hold a record back was not built. It needs a new word in the ledger, and would revise every open alert at each flush.
To find a twin's copies when they are read was not built either: a feed may have forgotten the first copy by then.

**What that left:** [rounded-twice](rounded-twice.md).

**Wrong guesses.** Dating's step was blamed for 87500009, where dating marked nothing. The order of arrival was blamed for the values of 87500008. `newChecker` was blamed for the silences.
To spread a second's samples over it would let all else treat them as exact. That was not built: a sample's place depends on which are copies, and so would move as a second fills.

**The limit.** The count proves nothing in a second that lacks samples, so a copy out of turn is kept there, unless its message shows that it begins the second, or it lacks [only one](seed-87803011.md). In one with more than the rate allows, a return can pass for a copy: if it is another edge's first sample, or two values return in a row.
Records list each such second, and say that an equal sample is there once. A whole message that repeats the latest samples is a resend, as on any gateway.

**Keeping both in an overfull second** was weighed again, and not built. An edge that a gateway has left delivers its old message late, which is that very input. So one frozen edge would double samples, to spare a return that needs a sensor above its rate and a change of edge at once.

**Tests.** `TestTheRateTellsCopiesFromReturnsInARoundedTime`, `TestOneEntryMayHaveBothLegs`, `TestARoundedTimeIsNotSettledWhileAnEdgeMayHaveMoreOfIt`, `TestRoundedStampsAreASecondApart`, `TestALegThatLagsDoesNotMarkWhatCameOnTime`, `TestBirthsAheadOfRoundedStampsMarkNothing`, `TestARoundedSampleThatEqualsOneOfTheFirstRunStaysWithItsMessage`, `TestNoSilenceHoldsTheSamplesOfARoundedTime`,
`TestATwinsMovedSampleReplacesWhatWasRecordedBesideALaterOne`, `TestASeamSetsNoPaceForRoundedTimes`, `TestAStepBackWithinARoundedSecondShowsByTheNextFlush`,
`TestTheRestOfARoundedSecondIsGivenOrLiesInAHole`, `TestAFirstRunsCopyDoesNotVouchForTheSameValueInASecond`, `TestALaggingLegsCopiesOfRoundedTimesAreNotHeard`, and the simulation's `rounded_test.go`.
