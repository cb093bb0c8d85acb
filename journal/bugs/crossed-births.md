# crossed-births: behind two undeclared bridges, a switch is unknown from its birth on

**Found** while trying the fix of [plug-24](plug-24.md) with Mosquitto. It showed in 5 runs of 8 before any of those fixes, with no fault, and in none of 8 after this one.

**Cause.** Each of two edges read both births before it heard of the other's. One had the later NBIRTH, and the other the later DBIRTH. That one yielded, and doubted its own word for the values, which was the last.
The first read that copy too, but vouched from the time of its own. And where two births lay within a millisecond, the yielder's void doubt passed for the follower's, so that no move could carry the value on.

**Fix.** The follower vouches from the time of the later copy (`deliver` in `mqtt/node.go`). A doubt that a later birth has voided stops no handover (`lastvalue/connection.go`).

**A wrong guess.** We first blamed the freeze that followed. The bench hid the race, since its edges hear of each other at once.

**Test.** `TestASwitchIsKnownHoweverTwoBridgesBirthsInterleave` failed before, for both causes.
