# half-retired: a `retire` at HQ that was cut short left its machine "being retired"

**Found by** an independent test of the operator's tools, from reading. In a test, no other machine could then be replaced.

**Cause.** The decision is stored before the machine is taken out, and only that request ever did the rest.

**Fix.** The leader finishes any that it finds, after the same checks, and undoes one that fails them or that 0.4.0 left.
To undo them all would be unsafe: the machine's removal may still be on its way, and the next retirement would count on that machine.

**Test.** `TestARetirementThatIsCutShortLeavesNoMachineHalfGone` in `internal/hq`.
