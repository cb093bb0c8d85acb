# Two links as one connection

**The problem.** Sites add a low-orbit or mobile link beside the geostationary one. A connection had one address and one pace, so a farm could use one at a time.
Changing over took 0.6 s of silence, a handshake, and a round trip to learn what headquarters had.

| Option | Verdict |
|---|---|
| A connection on each link, known to the scheduler | Not built. A hello replaces the farm's session, and both ends would need to tell copies apart |
| A wrapper over two connections, with whole messages | Not built. It needs its own numbers and acknowledgements, and a message stays on a link that has stalled |
| Paths under one queue, which copy packets | Chosen. The receiver already drops repeats, and nothing above the transport changes |

One handshake serves every path, with keys of its own for each. So a link that was down at the dial joins with its first heartbeat.

- **The first news of a packet settles it.** If the short path loses it, waiting to hear of the long path's copy would cost 600 ms.
- **Late and down differ.** Work leaves a path 0.1 s after an acknowledgement is due. A metered link takes bulk only after 1.25 s, or each handover would cost money.
- **Bulk avoids the long path** while the short one would deliver all that waits in the difference between them.
- Two links that each work one way would keep both ends hearing, and nothing acknowledged. That ends the connection after 9 s.

## Figures

The transport alone, in virtual time, on the standard and low-orbit links, each cut by turns in either or both directions: alerts' p99 was 357 ms, windows' ends 371 ms, and bulk 786 ms.
The long link's own delay is 300 ms.

On real processes, in one run on a busy machine, `two-links --turbines 24 --seed 21` had no violation. Lone pictures' p99 was 0.43 s, and the slowest took 0.49. The full size has not been run.
Release 0.3.0 can't play it, since it has no setting for links.

## Left

An idle path's heartbeats cost about 50 MB a day, on a metered link too. Fewer would find its failure later.
If a metered link answers the dial first, it counts as the last until another has answered too, so it may carry bulk for about that one's round trip.
