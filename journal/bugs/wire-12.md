# wire-12: After a lost birth, Sparkplug data is read by the old aliases

**Found by** an independent test of the clients and connectors.

**How it showed.** A node behind a broker restarted with its aliases in another order, and its birth was lost. Power was stored as oil temp, with a confirmed alert of 1,000 °C.

**Cause.** A gap in `seq` asked for a rebirth, and left the aliases in use meanwhile.

**Fix.** After a gap, or a birth that can't be read, data by alias is parked until the next birth, as in [caveat-4](caveat-4.md). The node is then asked again after 1 s in place of 5 s.

**Test.** `TestDataAfterAGapWaitsForTheNextBirth`.

**Cost.** After a gap, alerts wait for the rebirth, for 5 s at most ([crack-1](crack-1.md)).

**Not chosen at first.** Parking after every gap of a client that has no subscription to commands. One lost message would blind its turbine until the node restarts. Its data waited only if the gap takes in the number 0, which is an NBIRTH's.

## When no birth comes

After those 5 s, or at once for a node that can't be asked, data was read by the old aliases with no mark. So a timeout decided whether a wrong value passed for sure.

**Two worlds.** A node that has lost only data, and one that has lost a birth with other aliases, send the same. A later birth doesn't tell them apart either: other aliases in it may date from a restart just before ([caveat-4](caveat-4.md)).
To drop the samples then would lose acknowledged, right ones in one world.

**A fix that was replaced.** Such samples were logged as guesses, and marked as `alias_unconfirmed`. In the second world they were still another sensor's, and could raise its alerts.

**Fix.** They stay parked until the missing messages or a birth come, and health names the node. The wait, and the guess, are gone.

**Test.** `TestDataAfterALostBirthIsNotAnotherSensors` plays both worlds.

**Its cost.** A node that couldn't be asked for a birth was not read by alias after a true loss, until it restarted, where 0.5.0 went on alerting.

## The site declares

The gateway's record has `--aliases`, and health names it (`mqtt/aliases.go`).

| Record | Where a birth may have been missed |
|---|---|
| `fixed` | An alias counts as the name that it last had, with no mark. That birth comes from the logs or the ledger, so it also holds after a move. What had waited is read |
| `changing`, or undeclared | The data waits |
| Undeclared, with inherited credentials | It waits 5 s, and is then read with the mark `alias_unconfirmed`, as in 0.5.0 |

The upgrade itself gives each bridge a new connection. So inherited credentials also guess after one, which 0.5.0 did not, but only on a connection that can't ask for a birth. One that can may have the answer behind a long backlog.

**Tests.** `TestWhatAnAliasMeansAfterALossGoesByTheGatewaysRecord` and `TestInheritedCredentialsGuessNoAliasThatABirthSettles`.

**What is left.** Until its site declares, an inherited gateway that loses a birth with other aliases has marked samples under the wrong sensors. Parting the worlds would stop alerting that works.
