# stage-1 and box-1: work on the past costs many times what it should

**Found by** runs at full size. After a blackout that ended in stages, edges stayed full for minutes. So did the two survivors of a large farm's three machines.

**Causes,** from profiles and a trace of each fetch, with nine turbines and outages of 60 and 210 s:

1. A leg has up to a minute more than its run's step. Once the kept legs filled their 96 MB, each new one was dropped after that one step, and the rest was fetched again. So a long outage had each sample read five times in a pass, and a short one once.
2. An edge that is alone logs each resend. Any copy broke a read's chain, and all copies were then unpacked and sorted.
3. Where sensors have their own times, a read of batches had a run for each sensor and message. Each task parsed and queued them all, at 170 bytes each: that was `inlet.push`.
4. The rule of silence, as in [brink-2](brink-2.md). It fetched nine tenths of all the bytes.
5. A source that slips ever further behind is never quiet, so its frontier was not parked. Each of its messages was late input, and had every rule read its warm-up again. That showed when a run's gateways were starved.

**Fix.** A run keeps the leg that it is on, and the oldest of the others make room. With no room, a leg has only what was asked. A read passes over late copies of its own samples (`edge/series/columns.go`). A read of batches joins each sensor's runs (`sample/weave.go`). A frontier is parked for a source that is behind, too.

A test of the second found that late samples just before a chain stayed `unverified`, though the chain proved them. They are now read with the time that follows.

**Tests.** `TestALongReadFetchesEachSampleOnceThoughNoLegCanBeKept`, `TestASourceThatSlipsEverFurtherBehindHasNoTaskReviewedThatCanWait`, `TestAReadUnpacksNoResends`, `TestAChainWithResendsGivesWhatAGroupWould` and `TestALongReadOfBatchesHasOneRunForEachSensorThatHasItsOwnTimes`.

**Mended only in part.** With nine turbines, three edges on three shared cores, and one run each, the work above a calm farm's fell from 103 to 86 processor seconds after 60 s. After 210 s it was 210, and 263 without the first, second and fifth fix.

**Later causes.** A gateway that sends live samples first got [slow answers](live-first.md). Its backlog was [read the long way](../flat-reads.md), and [dated in full](../backlogs-beside-live.md). While an edge stayed dead, each test of silence was reviewed again and again.

At full size on 18 cores, gateways had never caught up. With those mended they did so in 63 s, and the last held alert came after 167 s. That is one run, and its goal is 15 s. On [three more seeds](../speed-of-0.7.0.md#against-060), with fewer cores to spare, line gateways had not caught up after 170 s.

**Live samples cost more while tasks were behind,** and the ledger went through all alerts for each report. [backlog-first](../backlog-first.md) has those fixes, their tests and their counts.

**A backlog was reviewed a second at a time** on an edge with time to spare, and rules across turbines came last. [gathering](../gathering.md) has those fixes. They cut the expected failure's count from 148 to 55, but not what `stages` reads in all.

**Left.** Each new owner of a task reads the outage again, and each edge that returns makes new owners. A review reads its rule's whole warm-up, however short the late span. [What stands in the way](../gathering.md#what-stands-in-the-way) has the rest.
So presence's special case for edges that are all full stays.
