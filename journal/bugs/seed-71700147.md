# seed-71700147: a record blames a clock's step for a gap that is 10 s away from it

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A gateway sends each 5 s in no order. Its clock steps back 5 s, and it is then cut off for 70 s. A record lists a sensor's own pause as `source_restarted`, and an earlier revision lists as silent what the farm had at other times.

**Cause.** A gateway that sends every flush in no order is always in doubt. The farm knew a step back only by stamps that went behind the doubt's start, and this one stayed within it.
So the time to which those samples belonged was `source_silent`, and not `not_dated`. The same held for any step just after a gap.

**Fix.** A doubt follows what has come on time within it (`dating/liverun.go`), and a step back over that counts too. `TestAStepBackWithinADoubtBlamesNoSource` failed before.

The `source_restarted` was seen once, in another order of goroutines. It did not show again, and was not traced.

## A sample that moves beyond its arrival

**How it showed.** An earlier revision called wind speed silent from 30.109 s, when the last flush had come. A sample of that flush later moved to 30.169 s.

**Cause.** `not_dated` ended at the last arrival, but dating allows a sample 2 s after its own. Here both runs had five stamps in common, and the twins changed places. Both are marked `unverified`.

**Fix.** `not_dated` reaches as far as dating does. Choosing better among twins would have mended only this seed, since any offset is inexact.
`TestASourceIsNotCalledSilentJustAfterSamplesThatWentBackCame` failed before.

## A doubt that outlasts its backlog

**How it showed.** In one order of ten, a revision blamed a backlog that had ended 140 s before.

**Cause.** A watch's outline had missed the step. Looks overrule it after 30 s of dispute, but a check within a flush in no order is sure of nothing, and began the count anew.

**Fix.** The count runs from the first dispute of a doubt. The outline must still be sure of itself when the look begins. `TestALookOverrulesAWatchWhoseFlushesComeInNoOrder` failed before.
