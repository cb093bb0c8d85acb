# seed-927437009: a record keeps a steady value's sample that a late change has taken back

**Found by** a sweep of new seeds, once. It fails alike on 2528de10 and ebb8bc0a.

**How it shows.** An OPC UA node with an empty `on change` lags by 2.4 s. Its turbine's lane moves, as an edge returns, between a change and its publishing. A snapshot by hand, minutes later, has one made sample of the old value, 1.8 s after the change. The alerts are right.

**What is known.** All three readers void that time, and the sample has its age. Every read that had a void took the sample back, as it did the one a second earlier, which is not in the record.
No read met both when that snapshot was taken. So headquarters probably still has the sample in an earlier alert's piece, and gives it from there.

**It is open.** That piece has not been traced.

**Test.** The seed, in order 0.
