# plug-6: a will that is held up behind data leaves the dead time complete

**Found by** an independent test of the clients and connectors.

**How it showed.** A bridge stalled for 30 s, with a change, a will and a birth in its queue. A record of the dead time was sure of the old value.

**Cause.** The fix of [wire-9](wire-9.md) went by the last message's arrival.

**Fix.** A node's timestamps are compared only with each other, and turned into the farm's time by their least lag (`mqtt/death.go`). A death that is stamped after the node's last message counts from then. Any other is a will, which makes values unsure from when that message was sent.

**Test.** `TestAWillThatIsHeldUpBehindDataCountsFromThatsTime`.

**Cost.** None.
