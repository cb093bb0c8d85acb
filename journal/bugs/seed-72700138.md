# seed-72700138: a sample was taken for a resend of its twin, and lost

**Found by** a sweep of the simulation.

**How it showed.** A clock stepped back 5 s in an outage. The backlog came newest first, and its oldest message began with a resend. Records lacked one sample just after that.

**Cause.** It happened to have the value of its twin from after the step, which had come first. A resend was followed for as long as it repeated anything, so it took in that sample, which then got the twin's offset.

**Fix.** A resend ends where the original's own message has another value just before it (`endOfEchoes`).

**Tests.** `TestATwinJustAfterAResendIsNoPartOfIt` in `internal/edge/dating`, and the seed.

**It came back** in one order of twelve. That fix only kept the sample out of the resend. It then still needed its message to be the only one with new values for old stamps, and in this order the twin's had some too.
A second fix compared the values just beside the two, and a further order broke that: the twin began its message. So `TestATwinStaysWithItsMessage` cuts both runs' messages in every way, in 72 stories.

| Way | Stories that lose a sample |
|---|--:|
| The first fix | 42 |
| Two samples are of two runs if the values beside them differ (`lieAmongOthers`) | 30. It needs a neighbour on the same side of both |
| A seeming resend fills the hole that it leaves in its message (`keepWithMessage`) | 6. Where both messages end with it, the chains have crossed by then |
| Both | 2 |
| **Both, and the comparison reaches three samples** | 0 |

A sample that comes in a message of its own has no neighbours, and is not among those stories.
