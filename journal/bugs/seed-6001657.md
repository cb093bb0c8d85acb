# seed-6001657: a record lists a millisecond as silent, with nothing lost

**Found by** the seed in a new order of goroutines. It had been kept for [K17](K17.md).

**It shows** at a batch gateway's reboot in a blackout of half a second, with a muted edge and an emptied disk around it. The gateway's clock is half a second fast.

**State.** Open, and not diagnosed. It may be new, or only newly reached.

**Test.** The seed, an expected failure.
