# judge-4: a rename or import ends the judging of a trend rule's last day

**Found by** an independent test of rules and trends. A backlog that came after a rename raised no alert.

**Cause.** Only the latest version of a rule was judged, from when it came into force.

**Fix.** The last day is cut into terms, in each of which all versions find the same. Each is judged by its own plan and catalogue, and hands its open episodes to the next. To judge the whole day by the latest version would be simpler, but a new power curve would then withdraw alerts that were right.

**Test.** `TestLateRowsAreJudgedByTheVersionOfTheirTime` and `TestAnEpisodeGoesOnThroughAnImport`.

**Cost.** The ledger's findings on trends have one more field. For a day, an import that changes what a rule reads costs one more calculation each ten minutes.
