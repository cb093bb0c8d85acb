# clock-11: alerts wait after a field clock's step back

**Cause.** The new run is dated only once it has shown its pace. The manual says three messages and 3 s. The simulation allows 18 s and two flushes after any step back (`provesStepBack`), where promise 7 allows 1 s.

**Test.** None yet.
