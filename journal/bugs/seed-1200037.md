# seed-1200037: a sensor is called silent at a window's end, and lost nothing

**Found by** a sweep of the simulation. It failed in 40 of 128 runs on the ordinary runtime, and with `-order 1006`.

**It showed** as a final `source_silent` for a window's last 91 ms. The sensor had times of its own, and came in a Sparkplug backlog.

**Cause.** The window was recorded between two of the backlog's messages, so the farm noted a silence at its end ([K20](K20.md)). The next message closed that silence.
But it began beyond what had been read, and for a kind that no rule reads, only an entry that began within that was examined. So nothing was listed as late, and the note stood.

**Fix.** A field entry is also examined if it begins up to 1.25 steps beyond what was read (`bearsOnServed`, in `edge/source/arrive.go`).

If that very message is a stray, as in a failover, its late span begins as much earlier (`TestAFieldStrayIsLateFromWhereASilenceMayHaveBegun`).

**Tests.** `TestASampleBeyondWhatWasReadClosesASilenceInIt`, and the seed, in `TestSeedsOfFieldGateways`.
