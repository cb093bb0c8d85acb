# Transport: paced UDP with repairs, not TCP

## The problem

A farm has one link: 4 Mbps, 600 ms round trip, 0.5% loss and a 250 kB queue in the modem. It must carry three things at once: bulk at 90% of the line,
alerts that nothing delays by 1 s, and the last bytes of a snapshot within a picture time of 1.5 s at p99.

Arithmetic said that any stream with only retransmission would miss. A full queue adds 500 ms, and one retransmission at least 600 ms more.
A burst of 16 packets loses one 8% of the time, so its p99 always includes a second trip.

## Options

| Option | Fate |
|---|---|
| TLS over TCP, Cubic | Measured below. It takes random loss for congestion |
| TLS over TCP, BBR, a connection for each class | Measured below, and kept in `experiments/transport`. It also needs BBR in the customer's kernel |
| quic-go | Not built. An earlier trial, whose code is not kept here, gave it 0.67 to 0.82 Mbps at 0.5% loss |
| DTLS 1.2 records under our own reliability | Not built. Its handshake takes three round trips with the cookie, against one |
| TLS 1.3 through the QUIC interface of `crypto/tls`, RFC 9001 packet protection, and our own pacing and repairs | Chosen |

## Measurements

Real sockets and the kernel's TCP, each run between two network namespaces joined by the packet-level link. Each cell has three runs, with seeds 1 to 3.
The 99 runs went side by side on a 32-core AMD EPYC virtual machine with Linux 7.3, at a load average of up to about 100 from other work.
Times are one way, and include 0.30 s of travel. Payload is a share of the line rate, with all headers counted against it. A 20 kB burst is twenty messages of 50 to 2,000 bytes.
The fade goes from 4 to 1 Mbps for 45 s.

| Trial | Figure | Paced UDP | TCP BBR | TCP Cubic |
|---|---|---|---|---|
| bulk, 0% loss | payload, first 10 s, % | 89.9, 89.9, 89.9 | 65.3, 65.6, 65.6 | 73.9, 73.9, 73.9 |
| bulk, 0% loss | payload, next 110 s, % | 94.9, 94.8, 94.8 | 86.4, 86.5, 86.4 | 96.4, 96.4, 96.3 |
| bulk, 0.5% loss | payload, first 10 s, % | 89.0, 89.0, 89.6 | 61.1, 45.8, 65.6 | 62.1, 31.0, 57.6 |
| bulk, 0.5% loss | payload, next 110 s, % | 94.5, 94.2, 94.5 | 87.8, 87.7, 86.5 | 18.6, 23.7, 23.9 |
| bulk, 2% loss | payload, first 10 s, % | 87.0, 87.0, 86.1 | 38.1, 47.0, 38.7 | 6.1, 18.2, 8.3 |
| bulk, 2% loss | payload, next 110 s, % | 92.9, 92.9, 93.1 | 84.7, 84.6, 86.3 | 8.0, 5.6, 6.0 |
| idle link, 0.5% loss | 20 kB burst: median s | 0.35, 0.35, 0.35 | 0.47, 0.46, 0.53 | 0.59, 0.64, 0.58 |
| idle link, 0.5% loss | 20 kB burst: p99 s | 0.38, 0.36, 0.37 | 1.61, 1.16, 1.69 | 1.27, 1.52, 1.29 |
| idle link, 0.5% loss | 20 kB burst: worst s | 0.42, 0.42, 0.42 | 2.58, 1.61, 2.02 | 1.58, 1.71, 1.35 |
| idle link, 2% loss | 20 kB burst: median s | 0.35, 0.35, 0.35 | 0.82, 0.62, 0.47 | 1.01, 11.60, 1.65 |
| idle link, 2% loss | 20 kB burst: p99 s | 0.39, 0.38, 0.39 | 1.98, 1.82, 1.85 | 2.81, 18.18, 7.82 |
| idle link, 2% loss | 20 kB burst: worst s | 0.42, 0.42, 0.43 | 2.36, 2.18, 2.77 | 3.20, 18.36, 8.31 |
| idle link, 0.5% loss | 150 kB: median s | 0.63, 0.63, 0.63 | 1.05, 1.00, 1.10 | 1.17, 1.97, 1.16 |
| idle link, 0.5% loss | 150 kB: worst s | 0.89, 0.90, 0.90 | 2.31, 2.84, 2.31 | 2.45, 3.57, 2.38 |
| beside bulk, 0.5% loss | 20 kB burst: median s | 0.42, 0.41, 0.41 | 0.74, 0.99, 0.90 | 0.62, 0.68, 0.65 |
| beside bulk, 0.5% loss | 20 kB burst: p99 s | 0.45, 0.49, 0.48 | 2.22, 9.57, 2.25 | 1.22, 1.20, 1.09 |
| beside bulk, 0.5% loss | 20 kB burst: worst s | 0.54, 0.54, 0.54 | 2.34, 10.09, 2.27 | 2.31, 1.41, 1.14 |
| beside bulk, 0.5% loss | alert: median s | 0.37, 0.37, 0.37 | 0.37, 0.38, 0.37 | 0.30, 0.30, 0.30 |
| beside bulk, 0.5% loss | alert: p99 s | 0.45, 0.45, 0.46 | 0.77, 1.54, 0.88 | 0.51, 0.71, 0.91 |
| beside bulk, 0.5% loss | alert: worst s | 0.52, 0.52, 0.52 | 0.80, 2.16, 1.35 | 1.11, 1.11, 1.12 |
| beside bulk, 0.5% loss | payload, % | 92.8, 92.9, 92.6 | 84.2, 86.0, 85.4 | 25.1, 24.4, 27.4 |
| beside bulk, 2% loss | 20 kB burst: median s | 0.40, 0.40, 0.40 | 1.11, 1.11, 1.11 | 0.98, 1.18, 0.95 |
| beside bulk, 2% loss | 20 kB burst: p99 s | 0.47, 0.44, 0.45 | 2.11, 3.43, 2.86 | 2.31, 3.50, 2.31 |
| beside bulk, 2% loss | 20 kB burst: worst s | 0.48, 0.60, 0.56 | 2.49, 4.64, 3.36 | 2.96, 3.72, 2.34 |
| beside bulk, 2% loss | alert: median s | 0.36, 0.35, 0.35 | 0.35, 0.35, 0.35 | 0.30, 0.30, 0.30 |
| beside bulk, 2% loss | alert: p99 s | 0.42, 0.46, 0.44 | 1.38, 1.33, 1.19 | 1.11, 1.10, 1.32 |
| beside bulk, 2% loss | alert: worst s | 0.47, 0.61, 0.54 | 1.54, 1.78, 1.57 | 1.51, 1.12, 1.91 |
| beside bulk, 2% loss | payload, % | 91.1, 91.0, 91.1 | 83.5, 83.5, 82.4 | 10.5, 9.7, 10.5 |
| beside bulk, 0.5% loss | 100 kB of alerts: median s | 0.62, 0.62, 0.61 | 0.91, 1.39, 1.01 | 0.68, 0.76, 1.76 |
| beside bulk, 0.5% loss | 100 kB of alerts: worst s | 0.65, 0.66, 0.63 | 4.29, 7.04, 5.26 | 2.21, 2.12, 2.78 |
| beside bulk, 2% loss | 100 kB of alerts: median s | 0.62, 0.60, 0.63 | 1.66, 1.54, 2.12 | 2.98, 4.22, 3.13 |
| beside bulk, 2% loss | 100 kB of alerts: worst s | 0.64, 0.63, 0.67 | 3.85, 2.76, 5.57 | 4.32, 6.92, 6.25 |
| fade, 0.5% loss | payload at 1 Mbps, after 5 s, % | 91.0, 90.7, 91.0 | 93.0, 88.5, 91.8 | 68.3, 73.8, 84.9 |
| fade, 0.5% loss | payload in the 10 s after recovery, % | 79.7, 79.7, 80.0 | 29.1, 47.0, 33.9 | 16.6, 24.3, 26.9 |
| fade, 0.5% loss | worst alert in the first 5 s, s | 2.30, 2.29, 2.29 | 3.26, 2.28, 7.17 | 0.35, 1.13, 0.33 |
| fade, 0.5% loss | worst alert later, s | 0.40, 0.38, 0.39 | 5.47, 4.48, 6.17 | 2.37, 1.16, 5.78 |

BBR's goodput is close: 86 to 88% against 94%. The tails decided it. Beside bulk, BBR's worst alert took over 1 s in five runs of six,
and a storm's 100 kB of alerts took up to 7 s. The paced sender's worst was 0.67 s. An earlier set of 99 runs, on a quieter machine, agreed: 0.73 s against 6.4 s.

TCP wins in two places. With no loss, Cubic carries 96.4% against 94.8%, because its packets are larger and its headers smaller.
And Cubic's alerts have a lower median, and usually suffer less when a fade begins, because it leaves most of the link empty.

On loopback the paced sender moves 103 to 107 MB/s (`BenchmarkLoopback`). A hundred idle connections, with both ends in one process, took 12% of a core in all.

## Choices inside it

These figures come from the package's tests, in virtual time, one run each.

**Repairs.** Reed-Solomon blocks let a burst share a few extra packets. Plain duplicates were not built: they cost 100% and still fail once in 2,500 packets at 2% loss.

| | No repairs | With repairs |
|---|---|---|
| Of 200 tail bursts beside bulk, those that needed a second trip, at 0.5% and 2% loss | 11 and 51 | 0 and 0 |
| Of 200 bulk bursts on an idle link, at 0.5% and 2% loss | 13 or 14, and 59 | 1 and 0 |
| Worst alert beside bulk at 2% loss | 1.77 s | 0.64 s |
| Worst alert with loss in bursts (2.7%, mean length 1.5) | 1.74 s | 0.53 s |
| Bytes on the line for 200 bursts at 0.5% loss | 4.49 MB | 5.27 MB as Tail, 4.76 MB as Bulk |

Classes never share a packet. A repair is as long as the longest packet in its block, so an alert that rode with bulk would cost three full packets.

**The queue to aim for.** The sender paces by one-way delay, and holds the modem's queue at a target.

| Target | Payload, standard link | Payload with 40 ms sending slots | Median alert beside bulk |
|---|---|---|---|
| 20 ms | 93.7% | 3.54 Mbps | 0.35 s |
| 50 ms (chosen) | 93.7% | 3.69 Mbps | 0.37 s |
| 100 ms | 93.7% | 3.70 Mbps | 0.43 s |

**Draining.** The queue is measured above the least delay of the last 15 to 30 s. If the queue never empties, that floor creeps up.
Without a short rest every 10 s, the median alert took 0.68 s in the third minute, against 0.37 s. Payload was 3.75 Mbps either way.

**A probe at the start.** A new connection sends 37 kB of padding. Without it, the first 150 kB took 1.05 s, against under 0.7 s.

## Wrong guesses, and bugs that tests found

- **Liveness by acknowledgements.** The first version called the peer dead when nothing new had been acknowledged for 3 s, which also catches a one-way cut.
  On a 256 kbps link the opening burst put 3.9 s in the modem's queue, ahead of the farm's first acknowledgement, and the connection closed although both ends were healthy.
  Now any genuine packet counts, and in a one-way cut the deaf end times out and tells the other. Both ends know within 3.7 s.
- **Trusting a probe.** A probe's result is a true lower bound only if the link has a fixed rate. A token bucket with a 125 kB allowance passed a whole probe.
  The sender sped up far beyond the link, payload fell to 3.21 Mbps, and an alert took 1.63 s. Rates beyond the highest so far are now taken in steps that cause at most 300 ms of queue:
  3.7 Mbps and at most 0.85 s. On a 20 Mbps link this costs one point of payload in the first minute.
- **Probing only with a backlog.** An idle link kept a low rate until a storm came. [late-alerts.md](late-alerts.md) has that story, and [reconnecting.md](reconnecting.md) that of the 3 s timeout.

## Known weaknesses

- Heavy reordering causes needless resends: 30 ms of jitter costs nothing, but 100 ms lowers payload to 72%. The allowance is fixed at a sixteenth of the round trip, and could adapt.
- A path that becomes longer looks like a queue for up to 30 s. After 200 ms more of round trip, the next minute carried 3.07 Mbps.
- A modem with only 10 kB of queue still carries 92% payload, but drops 11% of what is offered.
- A sudden fade from 4 to 1 Mbps holds alerts for 2.3 s, because the queue fills before the sender can know. Only a smaller queue in the modem, or priority there, would cure that.
- It has met no real satellite. Sharing was tested only against a steady 1.5 Mbps flow (2.32 Mbps left for payload, worst alert 0.80 s), not against TCP, to which it should give way.
