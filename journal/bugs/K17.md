# K17: a revision gives an untrue `cause_missing`

**Found by** a sweep of the simulation, in seeds 6000823 and 6001657. Both were played again on 0.2.0, where they fail.

| Seed | What happened on 0.2.0 |
|---|---|
| 6000823 | Its `value_mismatch` was true. The alert was wrong: it was raised 22 s after a blackout, with a value that no kept sample has |
| 6001657 | A step didn't match its seal for good, after a muted edge, a blackout and an emptied disk. One of its sources had an open silence, so headquarters guessed that those samples were on their way, and said so as a fact |

**Cause.** Seed 6001657 was traced on 0.2.0, with a print of every step's outputs at both ends. They differed only on one turbine, for the samples from 57.1 s to 57.7 s.
A piece with those had left at 58.26 s, when only their primary's disk had synced them. The blackout came at 58.35 s, their gateway forgot them, and that disk was then emptied.
So headquarters had samples that the farm had not, and the farm sealed again without them.

**Fix.** It had been mended meanwhile, for another bug: a piece leaves only once two disks have its samples (`HurrySync` in `edge/keep/secure.go`).

**A second fix.** A piece still left if no second disk had taken its samples in 20 s, or its edge's log had stalled. It now waits for the census to copy them (`TestAnEntryOnOneDiskIsListedAgainOnceOthersCanReadIt`).

**Two worlds.** It leaves if no other disk has room, since headquarters is then the only place for a second copy. So a farm can still lose what headquarters has.
To headquarters, that looks like a seal which has overtaken its samples: a checksum that differs, beside an open silence. Words that called the cause only likely left the untrue code for programs to read.
Such a step is now an open `seal_mismatch`, whose words name both. All of it is left out, since nothing shows that it differs only from the silence on.

**Tests.** `TestSamplesThatOneDiskHadGoWithIt` fails if a piece waits for its own disk alone. `TestAStepThatDiffersDuringASilenceSaysNoMoreThanThat` plays both worlds.
