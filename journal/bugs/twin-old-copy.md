# twin-old-copy: a twin's old copies hide a silence

**Found by** reading, for [rounded-twice](rounded-twice.md). Times need not be rounded.

**It shows** if a source stops while one leg lags by over 30 s, or by less if the lane moves meanwhile. The silence counts from that leg's last copy. Under `silent for 10s`, in the simulation:

| Silent from 40 s for | Lag | The lane's edge | Alert |
|---|---|---|---|
| 15 or 20 s | 8 or 25 s | Stays | At 50.1 s, which is right |
| 60 s | 25 s | Dies at 41 s | At 75.1 s, confirmed |
| 60 s | 35 s | Stays | At 85.1 s, confirmed |
| 15 s | 8 s | Dies at 41 s | **None** |
| 20 s | 35 s | Stays | **None** |

**Cause.** A lane's primary remembers the first copies for 30 s, and a new primary has none. A copy that it doesn't know is logged, and heard as any resend is.

**A wrong guess:** that this is only lateness, since `silent` goes by when samples arrived. But the same arrivals ring or don't, by whether an edge fails. That breaks promise 8.

**Not built.** The primary could look for an old entry's first copies in its log, which would put a read on the path of every backlog. Readers can't tell, since only rounded samples name their legs.
The standby could remember its copies, but it doesn't know that the primary has synced them, so it could acknowledge no repeat by them. Nor is it always the next primary.

**Test.** `TestKnownATwinsOldCopiesHideNoSilence` and `TestKnownATwinsCopiesHideNoSilenceAfterAFailover`.
