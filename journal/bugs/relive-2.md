# relive-2: after an import lowers a rate, a record lists a silence between two samples that follow each other

**Found by** an independent test of the fix to [check-4](check-4.md).

**It showed** with no fault. An import lowered a line protocol sensor from 10 Hz to 1 Hz inside a window. The records were partial for good, with `source_silent` in the window's last second.

**Cause.** Headquarters goes by the spacing that a sensor really has. A piece with one sample shows none, so the usual one of the whole window stood in for it, and most samples were fast ones.

**Fix.** Such a sample has the declared spacing, if it comes just that long after the one before and the next comes no sooner (`assemble/rates.go`).
Giving every single sample the declared spacing was not taken: it would hide the losses of a source that is faster than declared.

The first slow sample may come at any distance up to that, if the next keeps the declared one: `TestTheFirstSlowSampleMayComeAtAnyDistance`.

**Test.** `TestALoweredRateInShortPiecesIsNoSilence`, which also takes out each declared sample in turn. The script that found it passes.
