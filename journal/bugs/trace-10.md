# trace-10: Coverage says that no data arrives from a turbine with a slow clock

**Found by** an independent test of the core, which checked its record against the promises.

**How it showed.** A clock was 60 s slow. Its samples raised an alert, and coverage said "no data is arriving".

**Cause.** Coverage asked only the task's live run, which waits 30 s at most. Reviews judge all such samples.

**Fix.** The ledger knows each steady lag ([trace-3](trace-3.md)), and the reason gives it. The turbine stays blind, since nothing judges its present.

**Test.** `TestCoverageSaysThatSamplesComeLateInBothWorlds`.

**Cost.** None.
