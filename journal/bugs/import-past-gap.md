# import-past-gap: an id that came back lacked its sensor's past

**Found by** load on real processes (seed 510, with turbines' models changed to and fro). A record lacked 35 s of a switch that an earlier record had.

**Cause.** A cut asks for a sensor under each id that its turbine has had. So headquarters had a piece which said that one of those had no samples. An import gave that id back, and with it the sensor's past, and later records used the old piece.

**Fix.** The ledger notes which ids an import gives back. A later cut asks afresh for their time before it, in a new edition. Earlier records don't have that id, so they stay as they are.

**What failed.** The first fix had the uplink ask again for final gaps. But a batch gateway's piece has no gap there, only no samples, and nothing but a later edition replaces that.
Listing the whole past as late at the import was not built: it would ship a day's snapshots again for the sake of the next half minute.

**Test.** `TestAnIDThatComesBackHasThePastThatAnEarlierRecordAskedFor`.

## Five samples just after an import

The same load once lacked 0.6 s of a periodic sensor under its new id, with one edge joining and another killed 1.5 s later. That was not traced. The same seed was played again, and did not show it.

The simulation then played that shape 18 times: four edges, one returning within a second of an import that gives three kinds new ids, and another killed 1 to 2 s later. Every record had every sample.
That is no proof, and it was not played again on real processes.
