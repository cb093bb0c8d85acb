# The batch protocol and its client

**Problem.** An edge has about 60 ns a sample for everything. A reference turbine's batch has 2,000 samples, so wake-ups and system calls
matter more than bytes. And a gateway must get round a dead, paused or cut-off edge in under a second without losing or renumbering anything.

## On the wire, samples are already runs

A batch is a span and the same runs that the farm keeps in memory. The edge checks headers and stores one time a sensor; it never looks at values.
A 64 KiB buffer under TLS lets one read take a whole batch, and the client gathers a batch's TLS records into one write.

Acknowledgements ride on the heartbeat. The connection's own goroutine writes it after a batch, when it is awake anyway; a timer fires only on an idle
connection. The price is that an acknowledgement can be 250 ms late. Nothing waits for it but the gateway's buffer.
These choices came from counting wake-ups, not from building the alternatives.

In a profile of `BenchmarkServe` on a heavily loaded machine, the server's goroutine took 18 ns a sample, TLS and system calls included, of which checking was 4.
Go's scheduler took another 39 ns, for client and server together.

A run for an unknown sensor is cut out and the rest of its batch kept. Refusing the batch would lose a whole turbine's data whenever the catalogue
drops one kind, until the gateway was changed.

## Hello and open are separate

Opening a session fences the one before. A client that dials several edges at once would fence itself, so it greets them all and opens one.
Candidates start 100 ms apart, which is all that a paused edge costs.

The client counts ticks rather than time, because a ticker drops the ticks that a paused process misses. It searches while it still sends, and stays
if its edge recovers first. The first plan was to move after 600 ms without an acknowledgement. But acknowledgements stop whenever any holder of the turbine
dies, and then moving only costs a resend. So that wait is 3 s, and doubles.

After a blackout the client lowers its own idea of what is acknowledged to the farm's position. Otherwise a second failure during the resend would
skip data that only one machine held.

## Clocks

The offset comes from clock readings alone: the source's against the process's monotonic clock, and that against the edges' by round trips.
Samples only show where in the data a step falls, so a backlog stamped before a step keeps its old offset.

One rule covers every way in which farm time could run backwards: a batch's offset is the larger of the target and the least that puts its first
sample after the last batch. A fast clock's correction is then paid off from the gaps between samples, and a step back of under 2 s needs no special case.

One edge with a wrong clock would have moved all of its gateways. So a reading that surprises the client is put to every edge, and the median counts.

## Checked once, without a test

Virtual time can't freeze one side's timers, so no test covers the client's own pause. On real processes, three gateways frozen for 2 s all stayed on their edges.
