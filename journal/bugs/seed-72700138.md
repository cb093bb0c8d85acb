# seed-72700138: a sample was taken for a resend of its twin, and lost

**Found by** a sweep of the simulation.

**How it showed.** A clock stepped back 5 s in an outage. The backlog came newest first, and its oldest message began with a resend. Records lacked one sample just after that.

**Cause.** It happened to have the value of its twin from after the step, which had come first. A resend was followed for as long as it repeated anything, so it took in that sample, which then got the twin's offset.

**Fix.** A resend ends where the original's own message has another value just before it (`endOfEchoes`).

**Tests.** `TestATwinJustAfterAResendIsNoPartOfIt` in `internal/edge/dating`, and the seed.

**It came back** in one order of twelve. That fix only kept the sample out of the resend. It then still needed its message to be the only one with new values for old stamps, and in this order the twin's had some too.
Now two samples are of two runs if the values beside them differ, each in its own message (`lieAmongOthers`). A later copy goes with the one that it fits. `TestATwinIsKnownByTheValuesBesideIt` failed before.
