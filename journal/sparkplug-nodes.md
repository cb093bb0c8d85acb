# Following a Sparkplug node

**The problem.** Four bugs had one root: all that the farm knew of a node belonged to one connection, in order of arrival.

| Bug | What was seen |
|---|---|
| [record-1](bugs/record-1.md) | 50 acknowledged samples lost, since only a note said where they were parked |
| [field-6](bugs/field-6.md) | Through a pool of eight connections, 3 to 9 of 56 samples were kept |
| [field-7](bugs/field-7.md) | One overtaken message left a node's values unknown for good |
| [wire-12](bugs/wire-12.md) | After 5 s, an alias was read though its birth might have been lost |

## Where parked data lies

| Option | Why not, or what it costs |
|---|---|
| Have the acknowledgement wait for the note | A farm with no quorum could then take nothing |
| Keep the samples beside a periodic kind, and search that at each birth | Each birth would read an hour of a real kind, and the kind changes with imports |
| **Kinds beyond any catalogue's, under a turbine that follows from the node's name** | Chosen. The log's index skips segments that have none. It costs 513 bytes an entry, for the set of kinds |

Whole messages are parked, with a slip that has their number and times. So is each birth: the ledger's summary of the last was a note too, and is now only for births that the logs have dropped.
That a message has been read is logged after its samples are safe, never with them, since the two may go to different edges.
A clerk reads the logs again for as long as the edges in reach may lack something. Each edge also looks in its own log when the view changes, since both the edge that parked and the one that had the birth may be gone.

## Out of order

The standard (3.0, "Sparkplug Host Application Message Ordering") has a host wait for a missing number, and then ask for a birth. That alone would let a timer decide what stands.

| Option | Why not |
|---|---|
| One queue, read in order | A DBIRTH after a true loss would wait for ever, and metrics with names need no order |
| Void a gap's doubt with a new `Affirm` | That also ends the doubt of a change that was refused earlier |
| **Each message gets its number at once. A device's aliases count while no number since its birth is missing** | Chosen. A gap's `Lost` is logged, and a `Found` takes it back whenever the message comes |

A node that has been out of order is given 2 s before that is logged, which only saves entries and reviews.

## Across edges

Sending each message on to an owner would need leases, and a second way to acknowledge. Instead the edge with the last NBIRTH follows the node, and reads what the others park.
A connection counts only if it was open while the node was being followed. A bridge that has moved may have lost just 256 messages, so its data still waits for a birth.
Each such message is logged twice. That has not been measured, and a pool is best pointed at one edge.

## Wrong guesses

- **A second's slack between timestamps and numbers.** Data that overtook a rebirth then filled a gap of the session before, and was read by its aliases. It is 20 ms.
- **Telling the other edges again at every look.** Two that both waited would have woken each other without end.
- **A birth is in the logs once it is in the book.** A clerk that looked in between found nothing, and did not look again.
- **A slip of this edge's that nobody has read shows that the other edge has gone.** Not one from while this edge followed the node itself. A pool across edges was reborn every 5 s.
- **The last number before a birth tells a late message of the old session.** Not if that number was itself a DBIRTH that had overtaken the NBIRTH.

## What is left

- A node that can't be asked for a birth is not read by alias after a true loss, until it restarts or its site [declares its aliases fixed](bugs/wire-12.md).
- A message of the old session that comes after the next NBIRTH is read, but a gap that it would have filled stays.
- A gap is given up beyond 16,384 gaps, 32 MiB of held messages, or [the edge's bound](sparkplug-births.md#memory). The data is then read at the next birth.
