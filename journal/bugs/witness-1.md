# witness-1: One broken path between two edges loses QoS 0 samples, and their alerts, for good

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Three edges. Gateways publish MQTT at QoS 0, and move on when their connection ends. The path between the two edges that don't lead breaks for 20 s. Each turbine overheats for 2 s, 3.5 s later. No process stops, no disk is lost, and the quorum holds.
- **Expected.** A sample is kept from 1 s after its arrival, so nine turbines give nine alerts.
- **Got.** About 6.6 s of one turbine's samples are on no disk, and the edge had had 5 s of them for over 1.5 s. Its alert is never raised. The record blames the source (`source_silent`), and coverage lists nothing as unjudged.
- **How often.** 4 of 4, one of them with `stay`, where gateways have one address and 11 s are lost. The control passed 2 of 2. The control parts that edge from both others, which is the worse fault, and loses nothing.
- **Cause.** The edge that is dropped from the view still hears the leader, so `presence.Usable` gives nil, and it routes by the view. It offers each entry to a primary that it can't reach (`keep/ticket.go`, `receiver`), and has it only in that ticket. After `commitPatience`, 8 s (`ingest/field/commit.go`, `Start`), `giveUp` in `keep/resend.go` deletes the ticket, also for an `Unawaited` entry that nobody will send again. The MQTT server never asks `Healthy()`, so it goes on reading meanwhile.
- **Elsewhere** (read, not run). Sparkplug data, which is QoS 0, and wills. A gateway that comes back to the same edge loses everything for as long as the path is broken. Any other state in which a taker has no primary in reach for 8 s.

**Fix.** An entry that no gateway will resend no longer waits for a primary that is out of reach. Its taker logs it, copies it to any live edge in reach, and the audit lists it as a stray (`standIn` in `keep/ticket.go`).

**Test.** `TestWhatNoGatewayWillResendIsKeptThoughItsPrimaryIsOutOfReach`. The script that first showed it passes.
