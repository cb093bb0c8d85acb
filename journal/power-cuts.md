# Power cuts on separate machines

The sample log had only met power cuts that the test bed or the simulation acted out. These runs dropped unsynced writes below the file system.

**No sample that a gateway was told is taken was found missing. But no checked run was free of violations: alerts come late after a cut, by minutes on a busy farm.**

## The set-up

Each edge had a 2-core virtual machine. Headquarters and the link (4 Mbps, 600 ms) shared another, and three generators and the checker had one of 4 cores.
The network was a tunnel that used the machines' own cores, so the times are no benchmark. The test bed's own power switches were off.

A cut killed the programs on every edge at once, without closing their connections, and dropped their unsynced writes. In a trial, each of five machines lost all of 75 to 84 unsynced lines.
No block is torn by such a cut, and the disks synced fast. Slow disks were not tried. Every cut and restart came within a second of its schedule. It all took 17.6 core-hours.

All runs had the `site` wiring: the batch protocol, line protocol, and Sparkplug at QoS 0. There were three stories:

- `blackout`, on five edges. The gateways lose power too, so they can resend nothing. The cut came as the storm ended or just before.
- *Two cuts*, of 15 s each and a minute apart, while the gateways stay on. There are 60 lone alerts in 100 s and a storm across each cut. 3 s into each, an alert saves every stream of the farm. Every record must end complete.
- *Two partitions*: the same, but each edge is parted from the others for 25 s. Gateways and headquarters reach them all.

The last two stories, and the number of edges, were a local addition to `internal/testbed/story` in the program that prepared and checked. The nodes ran the commit unchanged.

## Every run

| | Story, seed | Build | Edges, turbines, rules | Edges' CPU | Alerts | Samples compared | Acknowledged and lost | Late alerts | All violations |
|---|---|---|---|---|---:|---:|---|---:|---:|
| 1 | `blackout`, 91202 | `b5704ba` | 5, 24, 500 | 85 to 98% after the cut | 660 | 21.6 M | 0 | 117 | 117 |
| 2 | Two cuts, 91201 | `b5704ba` | 3, 12, 500 | 64 to 94% before | 1,669 | 27.4 M | Not shown: stopped | 500 | 3,143 |
| 3 | Two cuts, 91203 | `e2f9885` | 5, 12, 500 | About 80% before | | Stopped unchecked, to try the fix below | | | |
| 4 | Run 2 again | `62d74cc` | 3, 12, 500 | 80 to 98% after | 1,673 | 39.2 M | 0, and 355 at QoS 0 | 449 | 2,869 |
| 5 | Two cuts, 91204 | `62d74cc` | 5, 12, 30 | About 40 to 52% | 1,671 | 35.8 M | 0, and 1,341 at QoS 0 | 800 | 3,216 |
| 6 | Two partitions, 91205 | `62d74cc` | 3, 6, 30 | 22% before, up to 76% after | 869 | 23.2 M | 0 | 853 | 962 |

Runs 1 to 4 were meant to use under half of the CPU, and the guess was wrong: five edges were at 80% with only 12 turbines. With 30 rules in place of 500 they used about half as much.

In runs 1, 4, 5 and 6 no alert was missed, invented or left provisional, and no saved sample differed from the one sent.
In runs 4 and 5, the alert 3 s into the first cut ended complete, with every stream's 30 s from before it. That of the second cut lacked only the QoS 0 samples below.

## Pulls collapsed, and were fixed

In run 2, a snapshot of the whole farm still lacked 925 of about 1,000 spans eight minutes after its alert. The link was idle, at 15 kbit/s.
One edge was at full CPU, with 900 goroutines against another's 135, and spent 30% of its time compressing pieces.

The uplink starts up to 512 pulls, which took turns to compress. A call between edges gives up after 10 s, and the edge that answers is not told.
So it did the work, the reply was dropped, and the same pull came again. Since `62d74cc`, a large pull is refused before its work if its turn is long in coming.
In run 4 the two snapshots of the whole farm were saved 163 and 91 s after their alerts were raised.

Run 2's farm was stopped after nine minutes to make room for run 4, with data unsent, three episodes without their alert, one alert at a wrong time, and 209 provisional.
The checker counted the unsent samples as 9.4 M lost. That says nothing of the disks.

## Still wrong

**Alerts are late after the power returns (promise 7).** They should resume within 16 s. From its sample's sending, the slowest took 72 s in run 1, of which 20 were dark, 332 s in run 4, and 143 s in run 5.
In run 4, one edge spent 42% of its time fetching for reviews, mostly in decoding field entries. The likely cause is that the gateways' backlog makes every task review,
and an edge's reviews take turns, whether or not they will find an alert. That was not proved by a change, and run 1 had no backlog. A shortage of CPU doesn't explain run 5.

**Without a quorum, alerts are late too.** In run 6 most of a storm's alerts took 5 to 6 s, against the checker's 4.1. The median lone alert took 30 s, and the slowest alert 85 s. Gateways were up to 34 s behind.
Every record ended complete. But 107 earlier revisions gave a reason that the checker finds untrue: 105 `copies_lost`, for machines that were only out of reach, and 2 `source_silent`.

**An alert's value can differ from its record (promise 5).** The checker found this for one rolling mean in each of runs 4 and 5, and two in run 6. All four alerts were later withdrawn, which the promise allows if both values are shown.
Whether they were shown was not checked. In run 4, two revisions also gave `value_mismatch`, which the checker never accepts.

## Sparkplug at QoS 0

In runs 2 to 5, the second cut took up to 0.7 s of converter samples from one to three turbines. No hole was seen from the first cut, when the farm had less to do.
Each hole began less than a second before the cut, and promise 10 covers such samples only from 1 s after their arrival. The records say `source_silent`, though the sensor did send.

The generator counts a message as taken once its connection has outlasted it by 1 s. After a real cut it learns late that the connection is dead. So it resent too little, and the checker counted those samples as acknowledged.
One such hole is in 805 records, and breaks three checks in each: 2,415 of the violations in each of runs 4 and 5. These runs also wait the full ten minutes, since the hole stays open.
The generator should count from a ping's answer, as the simulation's does.
