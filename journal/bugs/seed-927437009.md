# seed-927437009: a record keeps a steady value's sample that a late change has taken back

**Found by** a sweep of new seeds, once. It fails alike on 2528de10 and ebb8bc0a.

**How it shows.** An OPC UA node with an empty `on change` lags by 2.4 s. Its turbine's lane moves, as an edge returns, between a change and its publishing. A snapshot by hand, minutes later, has one made sample of the old value, 1.8 s after the change. The alerts are right.

**Cause.** Headquarters keeps a sample that a later piece lacks, unless that has a note that samples have moved. Only a read of the logs gave that note, and a live feed did not.
The old primary had sent the sample. The new one's feed began before it, after the void, and its recording of that span was sent as the later piece.

**A wrong guess** was that a read had missed the void.

**Fix.** A feed gives the note too. That covers samples which a clock's correction has moved.

**Tests.** `TestAFeedSaysWhereALateChangeHasTakenSamplesBack`. The seed passes, and is among those that once failed.
