# seed-71310986: a move revises a complete record only to mark its times

**Found by** a sweep of the simulation.

**How it shows.** A shuffled backlog gives a complete record. Then its clock steps back an hour, and that record gets a second revision, with the same samples and more of them `unverified`. It depends on the order of goroutines.

**Cause.** One message has both runs, so its void spans the hour, and all of that counts as moved. Headquarters takes every `unverified` in such a span for a mark of dating's, also one that only says that a sample came late.

**Open.** To ignore those was dropped on paper: a sample whose witness has moved away needs just such a mark. A void would have to name where its samples lay.
