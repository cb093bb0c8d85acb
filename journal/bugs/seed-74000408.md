# seed-74000408: an edge that has lost the lead and its successor send the same samples

**Found by** a sweep of the simulation.

**How it shows.** A leader is starved or frozen, and another is elected. Each has a connection, to different machines of headquarters. Some seconds of samples cross twice. No record is the worse for it.

- In 74000408 the old leader's pieces were saved 0.1 s after the new one had been told what headquarters has. That one sent them again 5 s later.
- In 71320499 the old leader woke, and sent a piece that the new one had had acknowledged 0.4 s before.
- In 78000073 (`-order 1`, at a63d38b0) the old leader sent a piece 0.8 s after the new one had connected, and had it acknowledged. The new one sent it again 14 s later. Its Sparkplug bridges had no part in that.

**Causes, and fixes.**

- The old connection lived on at another machine until its next status was written, and had pieces acknowledged that the new one's Welcome lacked. Headquarters now ends it as the new one's claim is applied (`hq/replaced.go`).
- The old leader went on sending until it heard of its successor. It now holds its pieces just after it has stood still, and while it hears neither its farm nor headquarters (`uplink/deposed.go`).
- In 58000005 (`-order 1`, at 2b360f1b) a slow network's queue gave the old leader packets from before its connection had ended, and those lifted that hold. A second's more hold left longer queues. With no leader it now holds until headquarters has acknowledged a packet that was sent after the break (`satlink.Conn.Vouched`). That costs a round trip and up to 0.5 s, where it cost 1 s.
- In 58000005 again (at ff7ef83b) that hold covered only pulled pieces. The old leader took a late window's end from a standby, and sent it as a copy 0.12 s after its successor had had it acknowledged. Such copies now wait for the same hold.
- In 74600731, a piece that replaced another was also sent as a copy, which headquarters drops. Such a piece now has none.

What the old leader had on its way as the claim was made still crosses twice, for up to a round trip. None of that is acknowledged.

| Other option | Why not |
|---|---|
| A leader confirms its lead before each piece | It puts the ledger on the path of every window's end, and can still be frozen just after |
| A new leader asks before it sends anything | It adds a round trip to each picture in a failover |

**Test.** `TestAConnectionThatIsReplacedAtAnotherMachineHasNothingAcknowledged` and `TestAFrozenLeaderSendsNothingThatItsSuccessorHas` failed without the first two. Seeds 74600286, 74600634 and 74600731 pass.
`TestAnUnledEdgeSendsOnlyIfHeadquartersIsStillThere` failed without the third, and `TestAnUnledEdgeCopiesALateEndOnlyIfHeadquartersIsStillThere` without the fourth.
Seed 24900064 sends nothing again, but shows [seed-71321201](seed-71321201.md).
The first of those has a queue of 2 s too, which was the expected failure. `TestOnlyAnAnswerVouchesForTheOtherEnd` has the link's part.
