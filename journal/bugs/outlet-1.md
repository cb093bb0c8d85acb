# outlet-1: clearing a `changes` alert by hand invented another

**Found by** an independent test of the operator's tools, on real processes.

**It showed** on a state code that was polled every 10 s, and changed once. Each clear before the next poll raised a new, confirmed alert.

**Cause.** A sensor's verdict holds until its next sample, and a test that is met with no episode open raises an alert. That is right for a level, but a change is an instant.
The same raised an old change when a rule was saved or edited before the next sample.

**Fix.** `changes` begins an episode, or makes it graver, only at the time of a sample that meets it. The detector now looks at every such sample, also one that is no new code, as with `times in`. It would otherwise have missed the next change after a clear.
A lesser test that is still met, such as `is`, rings after the clear as any lasting fault does. The other tests are of levels, and are unchanged.

**Test.** `TestAChangeRingsOnlyAtItsOwnTime`. On real processes, one alert now stands where three did.
