# late-rule-silence: the checker counted a silence from before its rule began

**Found by** the small `chaos`, seed 1, on a computer with six times more work than cores.

**How it showed.** 16 violations of promise 8. The alerts of the two example rules of silence on a dead turbine were called invented. They counted from about 5.6 s after its death.

**Cause.** The checker. The example rules are added while the story plays, and on that computer they came into force only after the scripted death.
A new rule reads 35 s of history, but counts no silence in it, as docs/stages.md says. The checker's oracle counted from the last sample in that history.

**Shown** by stopping processes around the death, in seconds from it:

| Stopped | The silences count from | Violations of promise 8 |
|---|---|---|
| Every edge, -0.3 to 5.5 | 5.5 | 0 |
| Two edges, -0.3 to 5.5 | 0.2 | 0 |
| The generator, -0.3 to 5.5 | 5.6 | 0 |
| Every edge, for most of -3 to 10 | 0 | 0 |
| Headquarters, -14 to 5, which held the rules up | 6.75, the rules' start | 16 |

The first guesses, a late generator or a farm that failed to hear, were wrong.

**Fix.** The oracle counts from the rule's start at the earliest. That is taken from an alert's record, and must lie between the rule's submission and the time when every edge had it.
The leeway for a last sample that arrives late still ends at its answer, also if the rule began in between. The checker used to pass an alert that counted from before its rule, and now doesn't.

**Test.** `TestASilenceCountsFromItsRulesStartAtTheEarliest`.
