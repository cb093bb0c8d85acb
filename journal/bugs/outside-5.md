# outside-5: after a site's power cut, its broker said `online` and `ok` for good

**Found by** an independent test with real brokers and devices.

**How it showed.** Mosquitto, with persistence, lost its power together with the edge, and started again alone. 90 s later it still gave a new screen an all-clear.

**Cause.** Only the will took `online` back, and a broker that is killed forgets wills.

**Fix.** `online` and every state expire after a minute, and are sent again after a third of that, spread over eight looks. That also removes the states that a dropped turbine could leave behind.

**Test.** `TestMosquittoKeepsNoAllClearOfASiteThatHasLostItsPower`. The tests that count messages now give them a life of an hour.

**Cost.** Each state is published every 20 to 40 s: up to 64 messages a second for 1,260 turbines. A screen that was subscribed as the broker returned gets no word of the expiry, and must drop what it no longer hears.
