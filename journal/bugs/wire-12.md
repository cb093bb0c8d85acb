# wire-12: After a lost birth, Sparkplug data is read by the old aliases

**Found by** an independent test of the clients and connectors.

**How it showed.** A node behind a broker restarted with its aliases in another order, and its birth was lost. Power was stored as oil temp, with a confirmed alert of 1,000 °C.

**Cause.** A gap in `seq` asked for a rebirth, and left the aliases in use meanwhile.

**Fix.** After a gap, or a birth that can't be read, data by alias is parked until the next birth, as in [caveat-4](caveat-4.md). The node is then asked again after 1 s in place of 5 s.

**Test.** `TestDataAfterAGapWaitsForTheNextBirth`.

**Cost.** After a gap, alerts wait for the rebirth, for 5 s at most ([crack-1](crack-1.md)).

**Not chosen.** Parking after every gap of a client that has no subscription to commands. One lost message would blind its turbine until the node restarts. Its data waits only if the gap takes in the number 0, which is an NBIRTH's.
