# judge-1: Over ten minutes after a clock steps back, a change is dated in the past

**Found by** an independent test of rules and trends.

**Steps** (`switch_freezes_after_step_back.py`). One gateway sends an oil temperature twice a second, and the turbine's state on change. Its clock steps back. The farm finds the offset, and lists it for both sensors.
625 s later the state goes to `faulted`, and stays so. The oil is hot at the same time.

**Expected:** an active critical alert at that time, and a snapshot that shows the fault.

**Got:** the alert is dated 660 s early, `confirmed`, and already ended, while the fault lasts. Rules go on with `producing`. The oil's record is `complete`, and has only `producing`.
`fleet sensors` shows the old state with no problem. The record and the coverage do mark that value `order_unknown`. Nothing is `unjudged`.

**Repeated:** 3 of 3: twice with a step of 11 minutes, and once with an hour. In that one the alert was 677 s early, at the rule's start. The control's clock doesn't step.
A sensor that a rule reads, and that changes within ten minutes of the step, stays right.

**Cause.** Three things meet:

- `follower.next` (internal/edge/dating/changes.go) starts the sensor's new offset at its last stamp from before the step. For as long as the step, every new stamp is below that. So `offsetAt` (internal/edge/ingest/field/clock.go) gives new changes the old offset.
- Only a look moves them. `Watch.addChange` (internal/edge/series/watch.go) calls for one only while `dating.SteppedLately`, which is 10 minutes, or if the change before had another offset.
- `corrector.post` (internal/edge/series/correction.go) never makes an offset start earlier, since the last one "agrees".

So in autumn's repeated hour, this hits each switch, state or alarm code that changed in the hour before the step, and not in the ten minutes after it.

**Elsewhere.** Both of these were seen once, with an hour's error:

- A door that no rule reads, and that changed every 20 s, was right for ten minutes and then froze. `fleet sensors` showed its old value with no problem. Its trends got four rows for a time before its gateway had first sent.
- A clock was an hour slow from the start, and had its offset. A door that first reported 11 minutes later never got that offset. It raised none of its three alerts, and coverage said `predated`.

**Open.** Mended on branch w-values, which missed the deadline.
