# Reading turbines directly

## The problem

A model's trial of release 0.3.0 read node-opcua servers through Telegraf. One Telegraf stood in front of three redundant edges, a farm needed about 90,000 nodes listed in it,
and it hid two losses: a dead server gave a record that said "Complete", and a 3 s stall lost 139 samples of a 50 Hz counter with no sign.

## How a connection fails over

None of the losing designs was built. They lost on what the specification and the engine allow, not on measurements.

| Design | For | Against |
|---|---|---|
| The standby connects when the owner has gone | One session | Loses the failure's detection and a subscription's start, and all that the owner had taken and not yet copied |
| The standby takes the subscription over (TransferSubscriptions, then Republish) | One subscription | The service is optional, and small controllers need not have it. Its id would be ledger state. Modbus has nothing like it |
| Both write everything | No protocol at all | Twice the log and the CPU. A server that stamps a value when it samples it gives each client other times, so every sample would be there twice |
| **Both read, one writes** | Needs nothing of the server but a second session, and is the same for Modbus | The server samples twice, and two edges decode |

Owner and standby are the primary and standby of the turbine's lane, so the ledger has nothing new.
Who writes does not follow the view alone, though. An owner can be well and still not reach the turbine, or not be trusted by it, or find a device's only connection taken by the standby.
So edges ask each other every 150 ms whether they hear the turbine, whether they write, and which of its times they have on two disks. The standby lets go of a message only when that covers it.

Those times are the server's publish times, or Modbus's slots. Arrival times would not do: a message that an owner reads late says nothing of when it was sampled.

## What a takeover writes

The first idea was to write all that is held, and let the reader drop repeats. That is right only if both connections get the same stamps.
So a takeover reads the logs, and leaves out a periodic sample that lies between two of the farm's, and a change whose neighbour there has its value.

Three cases came out of reasoning about it, and each has a test:

- The owner samples the start of a pulse that the standby never sees, and dies. The standby's value is right but older, and would never be reported again.
  To vouch with the farm's newer sample was the first plan, and would have kept the wrong value for good. The standby now samples once more, and states its value with the time of arrival.
- The farm doubts a dead edge's values from a second before its end. The standby voids that with the notice that Sparkplug's history uses, so `edge/lastvalue` needed no change.
- A Modbus change was first dated by its slot, with one sample a slot. Two edges can read two values in a slot, and the loser would never report again. Only periodic samples go by slots now.

Real processes showed three more, which virtual time had not:

- A frozen owner woke with a 5 s old notification in its socket, took that for the present, and stated a counter's old value anew: 123, 78, 124. A message now counts as no later than the last one plus its own span.
- An edge that could not be asked was taken to read nothing. So a waking owner, whose mesh was not back yet, wrote its whole backlog again: 72 repeats in three pauses, and none since it waits.
- Two edges that wrote the same changes crossed in order of arrival, which left a value unsure for 30 ms. A connection's changes now go by their times alone, unless those go back.

Rereading found another. A doubt is about the values that came before it, and the last message is written a moment after it is heard, so its changes stayed known through an outage of under 3 s.

## Two edges' samples of one value

An edge that is cut off can't tell that from being the last one alive, so it must read and alert. On a server with stamps for each client, both sets of samples were then kept.

| Cure | Against |
|---|---|
| The edge voids its entries when it is back, and writes what the farm lacks | It may crash first. It doesn't know that it is alone for its first second |
| One connection has a span, and all others' samples in it go | A pulse that only the lone edge saw goes too, with its true alert |
| **A read leaves out a sample if another session has its value for that time** | Two bytes in a section, and a look at neighbours while a sensor has several sessions |

Sessions rank by the farm's view, so the samples that the others have already judged stay. Keeping the earlier of two is simpler, but would move confirmed alerts by a millisecond.
Rank alone was wrong too: a connection that begins two seconds after a change would have moved the change there. So rank decides only within a sampling step, and beyond that the first stands.
A periodic sample goes only if it also lies between two of the other's. The first value of a connection that begins over 2 s after the change is kept, as a Sparkplug birth is.

The package's property tests, given three rival sessions, found three faults in the first version: hearings differed between a whole read and its parts, and a carry and a feed each forgot the sample that another stood for.

## The library

gopcua gives the secure channel, the session and the messages. Its own reconnecting and publish loop are off, so that this package sees every sequence number.
One Publish request is open at a time, so nothing can come out of order. A bare 40001 is refused as a register, since makers write it for two different addresses.

## Naming gaps

A gap's cause could be a notice in the log. That would outlast the edge, but it means an entry every few seconds for each turbine that is off, behind its frontier.
So the edge that cuts a piece adds the cause from memory. At first that was only its own connection's, and a run on real processes left one turbine of three unnamed, probably because the lane had moved.
Now every edge learns the gaps from the others' statuses. The reason stays `source_silent`, which an earlier headquarters understands.

That was still memory, and a restart of each edge in turn lost it. So any edge now puts a gap in the ledger: when it begins, every 10 s while it lasts, and when it ends.
One entry with no end would be cheaper, but it would name every later silence if its edge died first.

## Status codes

A sample's quality has four spare bits, and OPC UA has over 200 codes. Four more bytes in every run would change the codec, the digests and each export, for a code that is nearly always zero.
So the log has the code only where it changes, and a record has it as a caveat, with a span. Codes that flicker at 100 Hz would then cost far more than their samples, so a piece has 64 such notes at most.

## What it costs

`windsnap bench field FORMAT --seed 11 --warm-up 30s --length 15s`: 90 turbines, 10 edges, 1.8 M samples a second. Each is one run on a shared 32-core machine with a load of 25 to 40, so they are rough.

| Format | Samples for each of the edges' CPU-seconds | Peak memory of an edge |
|---|---|---|
| `opcua`, signed and encrypted, with the standbys | 0.26 M | 358 MB |
| `influx-samples`, a line for each sample | 0.46 M | 285 MB |
| `influx` | 0.46 M | 279 MB |

The goal was 0.8 M, so it is missed three times over. Telegraf's own CPU, which the second route adds, was not measured.

In a profile of 18 turbines, gopcua's decoding by reflection took 30% of an edge's time, and the garbage collector 22%. `BenchmarkANotification` gives 500 ns and 4 allocations a sample, and two edges pay that.
The library has no way to replace one type's decoder. `experiments/opcua-decoder` does so by reaching its private registry with `go:linkname`, which is no way to ship.
On 12 turbines and 3 edges, in alternate runs, it took 0.25 and 0.22 M to 0.40 and 0.34 M. So the goal also needs a cheaper field path.
The proper cures are such a hook in the library, or a secure channel of our own, which means cryptographic framing that nobody else has read.

The reference turbine by Modbus, with sensors at 100 Hz, missed polls on that machine, so it has no figure.
