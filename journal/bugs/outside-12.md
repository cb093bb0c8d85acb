# outside-12: at a broker that allows a user one connection, each event took the states offline

**Found by** an independent test with real brokers and devices.

**How it showed.** Under `use_username_as_clientid true`, the status was `offline` for 1 to 2 s at each event.

**Cause.** Each event made a connection of its own, which ended that of the states.

**Fix.** An event goes over the states' connection if its machine has that, as headquarters' leader does.

**Test.** `TestMosquittoThatAllowsAUserOneConnectionStaysOnlineThroughAnEvent`.

**What is left.** A test from another machine still has its own connection, and so does a farm's event if another edge shows the states.
