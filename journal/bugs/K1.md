# K1: an alert that only one cut-off edge has shown is lost with that edge's disk

**Found by** the simulation, and shown on real processes by an independent check of clients' records.

**Cause.** A lone edge must alert within a second, and has no second disk to write to first.

**State.** A stated limit. No design keeps both promises. Take an edge that hears a gateway and a viewer, and no other machine. Promise 7 has it show an alert. Its disk and the gateway are then lost.
Every other machine has seen exactly what it would have in a run with no fault on that turbine, and so can't list the alert. To show nothing while alone would lose the alert too, and break promise 7 in every such outage.

The loss is narrowed already: a notice goes to every edge in reach and to headquarters, and samples that were not acknowledged raise the same alert elsewhere if the gateway sends them again.

**What is said.** Until the ledger has it, the alert says that it may be on one machine only. Once the edge has a new disk, or is retired while down, each rule's coverage lists its time away under `lost_disks`.

**Test.** `TestALoneEdgesLostDiskIsListedWhetherOrNotItHadAnAlert`, in the simulation.

**Seed 202893** shows it in about one order of three, since [K56](K56.md)'s fix shows a silence with no quorum. Its three edges are frozen nearly all the time for a minute, and none reaches another. The one that showed the alert dials headquarters all along, and then dies for good. The seed has moved from `once_failed.txt` to the expected failures. The simulation drops the datagrams of a frozen machine, where a real one would send them on waking, so it is harsher than life here. That was left as it is.

**Why K56's fix stays.** An independent review objected that it turns a seed that passed into one that fails. Without it, every silence of a whole gateway with no quorum goes unseen and misses the five minutes, which is one of the brief's own promises. With it, such an alert runs the risk that every other alert of a lone edge already did, and only if that edge's disk is then lost.

**Seed 213050** showed it in one order of 37, over three commits. An edge that is frozen for most of a minute shows an alert 1.7 s after a blackout, and dies for good 24 s later.
A trace of its dials has one connection to a peer in that time, which was dropped within half a second, and it never reached headquarters. The others never raise that alert.
A longer wait for a dial would change the odds and no more, and would slow every edge's return after a partition, so it was not tried. It showed again on `10b25acf`, so the seed has moved from `once_failed.txt` to the expected failures.
There the edge twice got a new view from the leader, and passed on no notice. It looked for edges to tell only once a second (`tellNewcomers`).
It now looks at each beat, and the seed still failed in 1 order of 6. The edge is awake for so short a time that only its ledger's connection gets anything through. To propose its notices on that, before it is led, was not tried.
