# upgrade-3: an import before a farm's upgrade stayed half applied

**Found by** an independent test of the operator's tools.

**It showed** with HQ upgraded, a catalogue imported, and then the farm upgraded from 0.1.0. A counter's wrap raised a false alert, and the turbines' names were refused, while `fleet` said that the rules were current.

**Cause.** 0.1.0 committed the configuration without the fields that it didn't know. The versions were equal, so HQ never sent it again, and the farm would have kept its copy of each version anyway.

**Fix.** A hello has a digest of what the farm runs. If that differs from HQ's, the farm lists a digest for each rule and for the catalogue, and HQ gives all of them new versions if any has today's version and another content. A rule with a test that 0.1.0 lacks is kept from such a farm, and coverage says why; that is HQ's half of upgrade-2. A farm that is behind gets its configuration one round trip later, and sends about 1 kB for it.

**Not taken.** One digest that HQ puts in the configuration, and the farm repeats. A farm that is one version behind would take the new digest, and keep its spoilt rules. Rules on counters are not withheld: by their old meaning they still watch something.

**Test.** `TestWhatAnEarlierReleaseDroppedIsSentAgain` and `TestAnEarlierReleaseGetsNoRuleThatItWouldMisread`, in `internal/hq`. `TestAFarmIsUpgradedAfterChangesThatItsReleaseLacks`, in `internal/testbed/releases`, runs the real earlier releases.
