# alert-2: a confirmed alert is cleared in mid-episode for want of its look-back

**Found by** an independent check of clients' records. With two edges of five away, alerts under `3 times in 10 min` were cleared 2 s later, and stayed confirmed.

**Cause.** The task's new owner could not read the excursions, so its run saw a recovery. Only notices asked whether an end had all its input. The ledger was told regardless.

**Fix.** An alert that people last saw active keeps its end back while input that bears on that end is on edges that are away, or is being judged again.
If the edges never return, it ends once the hole has left the rule's look-back.

**What failed.** The first version also kept back the end of an alert that the ledger did not yet have. A notice had already shown some of those as cleared, and they came back to life when the quorum did.
Holding the episode open in the detector was dropped on paper: it would hide a true second episode.

**Two worlds.** A hole that is the source's own doing may hide more excursions, or none. It does not keep an end back, but the alert says `end_unsure` until it is filled. Late input may then take the end back, and [listeners are told](alert-1.md).
The end itself rests on a whole clear time of samples, so only a count or a window that reaches into the hole can be overturned. To wait a minute after every gap would delay most ends for the sake of those.

**Tests.** `TestAlertIsNotClearedForWantOfItsLookBack`, and `TestAnEndThatLateInputMayTakeBackSaysSo` for both worlds.
