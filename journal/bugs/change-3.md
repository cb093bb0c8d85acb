# change-3: a change that the edge refuses leaves the old value good

**Found by** an independent test of the clients and connectors.

**How it showed.** A level was sent as text, as NaN, with an unknown quality, or with a time in the wrong unit. Rules went on with the old value, and records were complete with it.

**Cause.** A periodic sample that is refused leaves a gap that its rate shows. A change leaves no trace, and no refusal logged one.

**Fix.** Every refusal of a known sensor goes through `RefuseAll` or `RefuseSample` (`ingest/field/refuse.go`), which log a `Lost` notice at the sample's time, or else at its arrival.
A line or record that can't be parsed is searched for the names in it. A doubt now lasts until a change or a birth: a later notice used to take its place.

**Cost.** More values are unknown until they are next reported. A message that names neither turbine nor sensor legibly still ends no value. The gap's reason is `source_silent`.

**Tests.** `TestARefusedChangeEndsTheValueBeforeIt`, `TestARefusedLineEndsTheValuesThatItNames`, `TestARefusedMessageEndsTheValuesThatItMayHaveChanged` and `TestADoubtThatIsMadeUpForDoesNotEndAnEarlierLoss`.
