# seed-71610268: one gateway's doubt made another's old gap `not_arrived`

**Found by** a sweep of the simulation.

**Cause.** While any group of a turbine is in doubt, snapshots waited for all its field kinds, since those may share the clock.

**Fix.** They don't wait for a kind that has no doubt of its own, and has come on time beyond the span.

**Left.** They still do while its lane awaits a look, and for a kind that is steadily late or reports on change.

**Test.** `TestAKindThatIsLiveBeyondASpanWaitsForNoDates`.
