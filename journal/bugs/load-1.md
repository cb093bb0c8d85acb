# load-1: sealing a storm stalled unrelated alerts

**Found by** an independent test under load.

**It showed** with no fault, on a full farm under `rolling mean 200ms | compare with farm`. After a grid fault's 4,100 alerts, 52 of 696 unrelated ones were late, by up to 9.4 s.

**Cause.** Each of those alerts owes a mark on 90 channels. All of them were sent again every second, and were handled where alerts wait:

- The sealer and the prefix stages worked through their whole backlog under the ledger's read lock. The next entry then waited to be applied, and every other reader behind it.
- Source stages worked out what they owed under that lock too, in the edge's control loop, with every entry that had a seal.
- Markers were decoded on the goroutine that delivers a peer's samples, and passed on by the one that feeds prefix stages.
- A ledger entry took all the seals that waited, repeats included, and new alerts waited for it.

**Fix.** Each of these has a goroutine and a bounded inbox of its own. They read the ledger only for a rule, and hold other locks for one alert or one channel. An entry has at most 500 alerts' seals, each once.
An edge repeats about 8,192 marks a second at most. Beyond that, alerts take turns by their id and the clock, so that one alert's marks come on all its channels together. Repeating only the oldest would let one that can't be sealed block the rest.

**Cost.** In that storm a lost marker comes again within 8 s, not 1 s. A new alert's opening marker can wait 0.2 s, and at most 1 s.

**Test.** `TestMarkersAreTakenInWithoutTheLedgersLock` and `TestAStormsSealsGoOnceAndInSmallEntries` in `internal/edge/flow`, `TestAStormsMarkersAreRepeatedInTurns` in `internal/edge/source`, and `TestNoPushWaitsForMarkers` in `internal/edge/prefix`.

**A remainder that was the test's.** A few alerts still took up to 1.55 s to reach HQ while it recomputed the storm's steps. The delay was inside HQ's process, which shared ten cores with ten edges, and sized its queues for all ten.
With four cores of its own on a quiet computer, the slowest of 1,395 alerts took 0.71 s, in two runs. Nothing was changed for that. Decoding on eight goroutines was a wrong lead: alerts with the same causes share those eight.
