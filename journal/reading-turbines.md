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

One case stays. An edge that is cut off can't tell that from being the last one alive, so it must read and alert. On a server with stamps for each client, both sets of samples are then kept.

## The library

gopcua gives the secure channel, the session and the messages. Its own reconnecting and publish loop are off, so that this package sees every sequence number.
One Publish request is open at a time, so nothing can come out of order. A bare 40001 is refused as a register, since makers write it for two different addresses.

## Naming gaps

A gap's cause could be a notice in the log. That would outlast the edge, but it means an entry every few seconds for each turbine that is off, behind its frontier.
So the edge that cuts a piece adds the cause from memory. At first that was only its own connection's, and a run on real processes left one turbine of three unnamed, probably because the lane had moved.
Now every edge learns the gaps from the others' statuses. The reason stays `source_silent`, which an earlier headquarters understands.
