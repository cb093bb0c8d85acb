# The API and access

All timings are from `go test ./internal/web -bench .` over loopback and a backend in memory, on 32 cores that other work
was using (load average 30 to 190). They compare options; they are not results.

## Nodes store and fetch, and the API does the rest

Headquarters and the edges serve the same routes. Had each written its own handlers, checking and conversion would exist twice.
So a node supplies a `Backend` in terms of the stored records, and one package turns them into JSON.

Rules, the catalogue and accounts all change through one call, `Edit`, a compare-and-set on the configuration's version.
Checking a rule and committing it then can't be parted by a catalogue change, and rule ids need no allocator.
It carries only what changed: sending the whole configuration would make adding 500 rules quadratic.

A new catalogue rechecks each rule's text as typed, and not its tidy form, so the plan is always the meaning of the text that
people see. A catalogue that would break a rule is refused, with the list. Disabling such rules would be silent blindness.

## Numbers that JavaScript can't hold

A float64 has 53 bits, and today's nanoseconds need 61. Instants are text with nine decimals, and sequence numbers decimal strings.
The tests use a time and a sequence number that are not float64s, so any path through a float fails them.

A value is given twice, as a number and as its bits. Widening a float32 changes a signalling NaN, so downloads copy the stored bytes
and take only times and flags from `sample.Point`.

## Two download formats

| | Bytes a sample | Samples a second |
|---|---|---|
| Binary: the stored runs, framed | 4.0 | 74 to 114 M (107.6 M samples in 0.9 to 1.4 s) |
| JSON lines | 237 | 2.0 to 2.4 M |

The benchmark's signals are synthetic and decode quickly. JSON lines would need about 50 s and 25 GB for a whole farm, but any tool reads them, so both stay.
Derived samples are JSON in both, since they are few and their ranges vary in number.

The first version made each group's lines while reading ahead. That was no faster (1.9 M a second), and held every line of up to nine groups at once.
Now only runs are read ahead. Writing the nine decimals by hand, in place of a custom time layout, gave 2.0 and 2.4 M against 1.8 and 1.4 M in alternating runs.

A download that fails half way breaks its connection, and has no closing count. A short file must not pass for a whole one.

## The feed

Server-sent events need no library in a browser or in curl. Listeners read one ring at their own pace, so publishing never waits,
and each event is encoded once for all of them. Time for 6,030 events, from publishing until a client has decoded the last:

| Events a message | Three runs |
|---|---|
| 1 | 131, 133, 137 ms |
| Up to 256 | 60, 63, 66 ms (47 ms later, on a quieter machine) |

Nothing waits to fill a batch, so a lone alert goes at once. Client decoding takes more CPU than server encoding (0.86 s against 0.49 s in a profile).
A short event for verdicts would save some of that, but was not built: with the whole alert in every event, a client only ever overwrites.

Cursors belong to one machine's run. Making them valid across a group would have put pending alerts, which are in no ledger, out of reach.
Another machine restates the latest alerts instead.

## Sessions without a shared secret

What travels to a farm must be hashes only, so there is no key with which every machine could sign a cookie.
A cookie signed with the machine's own key needs no state, but could not be ended by signing out. So sessions are digests in the group's store.
That needs a quorum, and a cut-off edge is where someone most needs to look. It keeps the session by itself after 3 s.

Throttling by name alone would let anyone lock an operator out during a fault. The tight limit is on name and address together.

## What a real cluster showed

- A farm listed a complete snapshot as 0 of 330 streams whole, with "history expired". It had let go of what headquarters had saved. It now says to ask headquarters.
- With the first headquarters machine frozen, `rules remove` failed every time. A change that is unsafe to repeat was sent there and never retried,
  and each command starts at the first address. The client now asks `/readyz` first.
- A flood of 18 alerts took 18 lines in `alerts watch`. Folding went by the size of a batch, but a real flood arrives one or two at a time. It now goes by lines a second.
- A short Python reader that shares no code with the server counted the same 1,331,246 samples in a binary download as its closing frame,
  and recomputed 554 rolling means from their `consumed` ranges in JSON lines with no difference.
