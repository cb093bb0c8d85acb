# K22: a sample with no time counts twice when it is sent again

**Found by** reading the manual against promise 6.

**No fix is possible.** `61`, and a second later `61` again, is both a resend and a steady sensor. One history has one sample, and the other two, which were both acknowledged.
MQTT's DUP flag at QoS 1 doesn't decide it: the packet's id is free again after a PUBACK, and no packet tells the edge that the PUBACK arrived. So a flagged packet may be the first copy that arrives of a new message with the same id and payload.
QoS 2 has that packet, and is taken once. We keep both, since losing an acknowledged sample is worse.

**The record says so.** Such samples, and the alerts that they raise, have the timing `arrival`: they may include resends.

**Test.** `TestUntimedSamplesSayThatTheyMayBeResends` plays both histories.
