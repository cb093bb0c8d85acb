# outside-1: windsnap's own states come back through a bridge, and blind a sensor

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** A site's broker was a receiver, and had the manual's bridge. A published `"state":"ok"` was refused as a change of the sensor `state`, which was then unknown, so its alert was missed.

**Cause.** The receivers' default topics lie under `windsnap/#`, and a payload's turbine outranks the topic's.

**Fix.** An edge passes over a message that has both the end of such a topic and the keys of such a payload (`mqtt/echo.go`).

**Not chosen.** Other default topics: screens subscribe to these, brokers retain them, and a site may choose its own under `windsnap/`.

**Test.** `TestWindsnapsOwnMessagesAreNoInput` failed before. `TestAGatewayMayUseTopicsLikeWindsnapsOwn` guards the other side.

**What failed.** An independent test of the fix found that states under `windsnap/events` were held against an event's keys, and that a gateway's event with an `id` and a `text` passed for windsnap's. A state's topic now comes first, and more keys are wanted. Both tests have those cases.
