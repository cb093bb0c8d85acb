# rollout-10: a lone headquarters' disk image brought back a release that had been undone

An independent test of the operator's tools found it.

**Cause.** An image is noticed only by a lost change of the configuration, and going back makes none. The edges kept no note of it either.

**Fix.** An edge notes the order that it has left, and refuses that one. Fleet then says that the upgrade has stopped.

**Test.** `TestAnOrderThatHasBeenUndoneIsNotCarriedOutAgain`.

**Cost.** `programs/choice` has a new field, `left`. An edge that has gone back to 0.6.0 doesn't read it.
