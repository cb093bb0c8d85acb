# plug-7: the manual's bridge lost 13 s of Sparkplug samples when its edge froze

**Found by** an independent test of the clients and connectors.

**How it showed.** An alert in those seconds was never raised.

**Cause.** Mosquitto forwards at the lower of the publisher's QoS and the topic's, and Sparkplug's data is at QoS 0. So `out 1` did nothing for it.

**Fix.** The manual's settings have `upgrade_outgoing_qos true`.

**Test.** Two runs with Mosquitto lost the alert without that line, and the run with it had the alert. No test of the project plays a bridge.
