# seed-71310986: a move revises a complete record only to mark its times

**Found by** a sweep of the simulation.

**How it shows.** A shuffled backlog gives a complete record. Then its clock steps back an hour, and that record gets a second revision, with the same samples and more of them `unverified`. It depends on the order of goroutines.

**Cause.** One message has both runs, so its void spans the hour, and all of that counts as moved. Headquarters takes every `unverified` in such a span for a mark of dating's, also one that only says that a sample came late.

**Open.** To ignore those was dropped on paper: a sample whose witness has moved away needs just such a mark.

One void for each run was worked out too, and not built. A read between the two runs would then find the old entry, which spans the hour, and no void of it.
A later look that reaches back there would take its samples for the originals of their copies, which once [missed an alert](../dating.md#what-failed). That is worse than a revision.

The seed passed in orders 0 to 5 just before 0.7.0, with no fix made for it.

To have readers count only the voided samples' own times as moved was dropped on paper too. A void names its entries, and not their times, so a read that lacks one can't tell whether it lay elsewhere or is out of reach.
