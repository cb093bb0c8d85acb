# judge-1: after a clock's step back, a state's next change is put in the past

**Found by** an independent test of rules and their judging.

**How it showed.** 625 s after a step of 11 minutes, a fault's alert was dated 660 s early, and had ended already.

**Cause.** The sensor's new offset began just past its last change, so that repeats of that kept theirs. Later changes had times before it, and only a look within ten minutes moved them.

**Fix.** The taker gives the new offset to any other change that it puts between the step and the arrival. A change with no offset calls for a look whenever a slow clock of its turbine would explain its lag.

**Test.** `TestAChangeLongAfterAStepBackHasItsOffset`.

**Cost.** More looks on a turbine that has a slow clock.
