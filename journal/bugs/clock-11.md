# clock-11: alerts wait after a field clock's step back

**Cause.** The new run is dated only once it has shown its pace. Until then it is the input of a late or corrected sample, which must keep its time. Promise 7 allows 1 s.

**Shortened.** A first answer takes two messages that are 2 s apart, where it took three. With flushes of 5 s, an alert in the flush of the step came 15.6 s after it, and now comes after 10.6 s.

**Left.** That flush shows no pace, since its least lag is from before the step. An outage straight after the step puts the answer off until it ends. A step in a backlog waits for live samples.
Laying the first message after the old run at once was not built: any late sample of a right clock would be moved to the present for a while, and could raise an alert there.

**Test.** `TestKnownAnAlertJustAfterAStepBackIsPrompt`, an expected failure.

Seed 32000253 has a step back of 2 s, and in some orders an alert of that turbine is 4 s late. That alone counts as an expected failure there.
