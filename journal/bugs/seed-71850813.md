# seed-71850813: live samples move by 10 ms when an edge joins

**Found by** a sweep of the simulation. It fails alike on `42d2542b`.

**It showed** as second revisions of complete records, a minute after the first, and also complete. Some `estimated` times were 10 ms earlier in them. In one record, that brought one more sample of a sensor inside the window's end.

**Cause.** A field clock stepped 5 s forward in a blackout. As the quorum returned, a look saved an offset of -4.998 s. The taker then saved two that it had measured meanwhile, -2.198 s and -4.988 s.
`records.AddClock` compares a new offset only with the sensor's last, so the ledger kept two figures for one error. Takers use the last, and looks the first (`dating.Shared`).
Steady traffic calls for no look, so that did nothing until an edge joined. The look that followed moved what had come since the one before.

**Fix.** `AddClock` gives a new clock the offset of the first that agrees with it. That is behind `Clock.Spares`, so entries of release 0.4.0 replay as they did.

**Tests.** `TestOneErrorHasOneFigureExceptInEarlierReleasesEntries`, and the seed.

**Cost.** None.
