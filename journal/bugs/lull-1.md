# lull-1: a second gateway has every rule on a switch judged again for ever

**Found by** an independent test of rules and late input. One gateway sent a turbine's state every 0.2 s, and another only its oil temperature, every second. With no fault at all, the edges took every processor that they had, and alerts stayed provisional and active.

**Causes.**

1. Each gateway gives signs of life to all its turbine's switches, and a switch's frontier follows only its own. The others' signs landed behind it, and any change in anybody's signs was late input. The other way round, a feed learnt its patience from the promptest gateway, so it left a hole for each message of a slower one that had the switch.
2. A review was put back by the length of its warm-up, which for a code is over two minutes. Only a task that can rest could go first.
3. An alert's end and its confirmation wait for that review.

**Fix.** Signs are late input only if their gateway has reported a value of the kind, and one of its sensors was unknown, unsure or unheard at their time, or they end a pause (`edge/series/signs.go`). A carry still sums them all up. Patience goes by each gateway that has a value.
A review is put back by the samples that it reads, where those are few. It goes first while its task has an alert that is active or not final, also if it is already waiting. It takes in the spans beside its own that were listed while it waited, and no longer only those that overlap.

**Tests.** `TestGatewaysAtDifferentPacesBringNoLateInput` has nine pairs of gateways. `TestSignsThatAFeedCallsIdleChangeNothingThatItHasGiven` holds the short cut to whole reads. `edge/flow/overload_test.go` has the order of reviews.

**Cost.** A rule that is gated by a steadily late gateway's switch now waits for that gateway, as it does where a turbine has only one. Before, it went on after 2 s with the gate unknown.

**Not enough.** To ask only whether the gateway has a value leaves two gateways that report the same switch. And each carry would still have had the late signs listed, every 20 s.
