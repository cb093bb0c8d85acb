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

## Handing over

A value goes by the connection that vouched last. With twelve runs side by side on four cores, the server stalled for a second at a time, and 6 of 21 runs that kill edges failed. [direct-3](bugs/direct-3.md) has the causes.

| Cure | Against |
|---|---|
| The writer says every second that nothing was missed | It would void the true doubt of a standby that had vouched later, when both lose the server |
| It also vouches every second | An entry for each value each second, and a doubt for each of those when it dies |
| The old writer unbinds its connection | Only once all that it holds is kept, 2 s later. It may die first |
| **Statuses say when each edge vouched, and the writer vouches after any later one** | One more field. Until the next status the value goes by the wrong connection, whose doubt is then voided |

Only the last was built. The first guess had been that a takeover's notices did not reach far enough back, and that explained only the gaps of under a second.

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

gopcua gives the messages and the cryptography. Its own reconnecting and publish loop were never used, so that this package sees every sequence number.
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

`windsnap bench field opcua`: 90 turbines, 10 edges, 1.8 M samples a second, signed and encrypted, with the standbys. The goal is 0.8 M samples for each of the edges' CPU-seconds, or 1,250 ns a sample.
All runs were on a shared 32-core machine with a load from 25 to 300, and runs of one build differ by 30%.

A sample is 26 bytes on the wire. Two edges each decrypt, check and decode it, which takes about 80 ns on this machine. So 160 ns is the least that OPC UA adds to the field path.
The first version did 0.26 M. gopcua's decoding by reflection took 30% of an edge's time, at 500 ns and 4 allocations a sample, and the garbage collector 22%. The library has no way to replace one type's decoder.

| Way to a notification's bytes | Against |
|---|---|
| `go:linkname` to the library's registry (`experiments/opcua-decoder`) | No way to ship. It gave only 1.6 times, since the library also copies each chunk several times |
| A fork of the library | All of it to keep up, for one hook |
| **Framing the secure channel here** | About 400 lines that bear on security, and that only node-opcua and gopcua's server have tried |

The signatures and RSA are still the library's, and one request at a time keeps the rest small. Its tests run each policy and two key sizes against node-opcua, and change or repeat its chunks.

An independent reading found no way past the signature, the sequence numbers or the trusted certificate, and four smaller faults. Each now has a test that needs no server:

- A server that was busy, or had dropped the channel, cost the session and its queued samples. The session is now asked for again.
- A session signed the server's whole chain, as gopcua does. The standard wants only its first certificate.
- The limit of 4 MiB counted the framing too, and the server was not told of it.
- The bytes of signed padding were not checked.

Left as it is: the endpoints that come with a session are not compared with those read in the clear. A forger of that list can only choose among three sound policies, and how the user is named inside the encrypted channel.
Old keys last until the server uses the new ones or the next renewal, whatever their lifetime. A server's own limit on a request's size is left to it to enforce.

| Change | Farm | Before | After |
|---|---|---|---|
| The channel, and usual values read from the bytes, at 26 ns | 18 turbines, 3 edges | 0.26 M | 0.56 M |
| Readings' room used again, and names looked up once | The same | 0.64, 0.59 | 0.58, 0.67 |
| Decrypting in place, which had been 36% of all allocation | The same | 0.55, and 246 MB | 0.62, 0.58, and 172 to 202 MB |
| Asking other edges only about shared turbines, and the rest a third as often (`experiments/reader-statuses`, not kept) | Full size; 30 turbines | 0.59; 0.48, 0.45 | 0.57; 0.49, and one run in which the farm did not answer in time |

Only the first is beyond the noise. A profile had put the statuses at a tenth of the time, and that guess was not borne out.

At full size, with a cheaper log and field path too, two runs then gave 0.64 and 0.83 M. So the goal is met in some runs only.
What is left is mostly for each message: system calls and waking take 30%, and the cryptography under 10%. Having the standby fetch less often would cut that, but it would delay a takeover and overflow short queues.

Line protocol with a line for each sample, as Telegraf writes it, gave the edges 0.97 M on the same build. Telegraf's own processor time was not measured, since neither Debian nor conda-forge had a build.
For reading directly to cost half as much in all, Telegraf would have to take 1,400 to 2,100 ns a sample.

The reference turbine by Modbus, with sensors at 100 Hz, missed polls on that machine, so it has no figure. At 10 Hz, `bench single --small --read modbus` had no violation.
