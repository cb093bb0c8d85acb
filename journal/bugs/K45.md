# K45: too little processor time makes alerts late

**Found by** scenarios on overloaded computers. K46 and K67 are the same.

**It shows** when ten edges, which should have two cores each, share a few. `peak-failure` with 30 turbines on four cores had 382 late alerts, by up to 1.1 s.
`chaos` at full size on eight had 5,962, mostly of its storms. No answer was wrong, and no edge took over 1 GiB.

On two cores, `storm`'s generators never caught up, as in K46.

**Cause.** A storm's alerts are applied by every edge at the same moment.

**State.** No fix is possible in general: the work has to be done somewhere. What fed itself is mended, so a farm recovers when it has its processors back: see [load-3](load-3.md), [K61](K61.md) and [K62](K62.md).
Sensors that all repeat just under 2.5 times a second (K44) are such an overload too. That has not been run.

**On 4 cores,** `alert-rate` once had 312 of 1,804 pictures complete at 151 s, where the engine before the deputy and the new scheduler had 1,488. On 8 cores it keeps up. That is not diagnosed.

**On the link,** starved edges also send more [padding](../flaky-tests.md#padding-on-starved-machines). Each has its own budget, so a farm whose lead keeps moving could exceed the test bed's allowance of bytes.
That has not been seen since there is a budget. Padding repeats no sample, which is what promise 9 forbids, so it has no expected failure.

**One more loop that fed itself** is mended in [behind-1](behind-1.md).

## A starved farm, traced

Each is one run. `storm`, seed 9312, with the whole test bed on three cores, showed its alerts within 1.35 s at the farm and 1.9 s at HQ. All were found within about 0.4 s of the storm's start, and every picture was complete.

Then ten edges and the generator of 60 turbines had about one core between them for 25 minutes, with a storm and 60 lone alerts in the first four. That core was never idle when looked at.

| | What was seen |
|---|---|
| Alerts | 4,080 came, as many as were due. The storm's took up to 16 s, and lone ones up to 181 s |
| Memory | No edge took over 404 MB in the first 15 minutes |
| Records | After ten minutes, 9 were complete and 4,060 partial |
| Health | "The farm is up to 778 s behind what the gateways of 60 turbines are sending" |
| With 12 cores again | One turbine was still behind after 20 s, and gained about 20 s a second. The largest edge took 730 MiB. The run ended before that one had caught up |

| Work, while it was behind | Share of the edges |
|---|--:|
| The collector | 13% |
| Taking samples into logs and feeds | 9% |
| Tasks' fetches, nearly all for reviews | 8% |
| Tasks | 6% |
| Pulls for snapshots | 5% |
| Answering the test bed's questions about health | 3% |

**Its check failed,** and not only for lateness and partial records. It also reported acknowledged samples as missing (promise 10), and confirmed alerts whose samples were not kept (promise 8).
It began while the farm was over ten minutes behind, and went on while that caught up, so it may have compared different moments. [Later runs](#checked-after-recovery) bear that out.

**A wrong guess.** That pulls pile up, since an edge goes on with one after its caller has given up. The number of goroutines stayed level.

**Left.** The ledger went through 17 terms in four minutes, and each new leader connects to HQ afresh. What that costs was not measured. Nor was a long step's effect on other rules after a failover.

## Checked after recovery

Ten edges with 60 turbines shared one core with busy loops for six minutes, and then had twelve again. Each is one run.

| | The edges had | Behind by | Caught up in | Check |
|---|--:|--:|--:|---|
| `storm` 470001 | 0.59 cores | 344 s | 40 s | No sample lost, no wrong alert, and every record complete. 34 provisional alerts were withdrawn |
| `single` 470002 | 0.76 cores | 221 s | Under a minute | Only late alerts |

In the first, the checker objected to four first revisions that said `farm_unreachable`. It knew of no fault, but headquarters' log has the farm disconnected at those times.

## More work the further behind

`chaos` and `dips` shared twelve cores at full size, and fell three and four minutes behind.

In `chaos`, 52 of the edges' 244 processor-seconds went on one list. A feed that a rule of silence reads keeps each late arrival beyond its frontier, and went through them all three times at each beat and entry, under its lane's lock.
It now searches them (`TestAReadFarBehindItsArrivalsGoesThroughOnlyItsOwn`). The overloaded run was not repeated.

In `dips`, looks at field gateways' clocks took 24 of 174, and their watches 6. That share stayed level, and was left.

## Among 200 farms

Three small farms on a starved host [still lacked alerts and records](../two-hundred-farms.md#the-farms-that-fell-behind) nearly nine minutes after its processors came back. One cause is mended: closed connections went on waiting at the gate.

**In 0.6.0 a farm can still collapse.** Three of [200 farms](../two-hundred-farms.md#the-farms-that-fell-behind) stayed minutes behind after their host was starved. A full farm in `slow-edge --twin` (seed 92012), on 11 cores in all, dropped seven edges after its leader had crawled, and had not recovered 40 s after the story. Neither was traced to its end, or has a test of its own.
