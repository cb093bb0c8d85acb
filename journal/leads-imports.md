# Two leads about imports

Both came from load on real processes, under faults and imports that give new ids. Neither had a script. Each seed was played again on 0.5.0, and both showed in both.

| Lead | On 0.5.0 | Cause |
|---|---|---|
| Seed 510: a record keeps a gap in a Sparkplug switch that a later snapshot lacks | 2 gaps in seed 510, and 4 in 512 | [record-510](bugs/record-510.md) |
| Seed 512: a complete record's markers leave out part of a span | 7 records in seed 510, and 2 in 512 | [record-512](bugs/record-512.md) |

**Wrong guesses.** The second looked like an empty piece that had lost its mark, or a fault of reading a forerunner. It was neither, and needs no import: those only cut pieces at odd places.

**What failed.** The simulation did not show the first in 24 stories of a Sparkplug switch, a new id, and an edge that is cut off, paused, killed or switched off within 6 s of it. One story had a 1 s gap, on the new id.
The cause was found by reading, from which ids' pieces had been revised. A test of a bridge's move then showed it.

A new component no longer gives a new id, so the runs after the fixes changed turbines' models.

| Run | Showed |
|---|---|
| 512 | Neither lead. One true gap was put down to the catalogue, while its old id was still kept: mended in `route.Unlisted`. 18 complete records were revised with the same samples, which was not traced |
| 510 | The first lead again, for a switch on the batch protocol. That is the second half of record-510 |
| 510, after that was mended | Neither lead. Two gaps under a new id: [import-past-gap](bugs/import-past-gap.md) |
