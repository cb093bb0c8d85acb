# screen-4: the grid report invents trips

An independent test of the pages in a browser found it. Two short stops around a gap, and a stop that ended 8 s before the event, were both "tripped".

**Cause.** The 10 s ran across gaps, and anywhere in the minute.

**Fix.** They must be known throughout, and the stop must last beyond the event. One that began over 5 s before both the event and its dip is "was not producing".

**Test.** `TestATripTakesTenKnownSecondsAtTheEvent`.
