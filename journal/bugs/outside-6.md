# outside-6: one turbine with many alerts took all the states offline

**Found by** an independent test with real brokers and devices.

**How it showed.** Under Mosquitto's `message_size_limit 2048`, eight alerts left the status `offline`, and their turbine `ok`.

**Cause.** States were cut to fit only a limit that the broker announces. Each new connection sent the same refused payload.

**Fix.** The length that was refused is remembered, the machine connects again at once, and states keep under half of it.

**Test.** `TestMosquittoGetsAStateThatFitsALimitWhichItDoesNotAnnounce`.

**What failed.** To try a shorter state on the same connection. Mosquitto hangs up after its refusal.

**What is left.** An event's message that is over the limit is set aside, and shown as a failure, as at any receiver that refuses one.
