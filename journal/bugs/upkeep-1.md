# upkeep-1: A new ledger gives a wrong complete record, false confirmed alerts and false reasons

**Found by** an independent test of the operator's tools.

**Steps.** Two of a farm's three edges lose their disks. Follow the runbook's "Begin a farm's ledger again". Settings are the defaults.
In the first two cases, the edges were once restarted in turn. So the survivor has an old value of doors that it no longer holds. Their gateway sends only changes.

|---|---|---|---|---|
| `new_ledger_completes_with_old_value.py` | The link is down. Six doors open, which is acknowledged. An alert saves all six | Each door is open, or listed as `copies_lost` | The record is **complete**, with two doors shut throughout. No revision had come after 5.5 minutes | 9 of 10 |
| `new_ledger_alerts_on_old_value.py` | The link is up. Six doors have opened and shut, and their alerts have ended | Values are unknown until reported again | Two **false critical alerts**, confirmed, and sent to the webhook. They still stand after step 5. In one run they had a `without` | 4 of 4 |
| `new_ledger_blames_source.py` | The link is down. Six alerts on periodic sensors | `copies_lost` | A final `source_silent` for acknowledged samples, mostly of the whole window, with a `value_mismatch` | 5 of 5 |

It is a race, so run the scripts a few times after a fix. It shows if the edges start together, and if they start 10 s apart. **Control:** one edge loses its disk, and is replaced.

**Cause.** A new ledger learns that it has a past only from a relay with `Refounded` (`countCopies`, internal/edge/state/census.go). A farm takes no relay until it has a configuration (`supplyRelay`, internal/hq/relay.go).
The configuration starts the rules, and lets the kept notices be committed and cut. Until the relay comes, `Census.LostThrough` is zero, so one log passes for all of them. Nothing is judged or sent again when it is set.
A snapshot by hand of the same doors, taken 45 s later, rightly says `copies_lost`. Also `KeepReasons` (internal/snapshot/assemble/keepreasons.go) prefers a stored silence to a later `copies_lost`.

**Elsewhere.** With no disk lost, records first say a final `source_silent` of what is on edges that have yet to join. A later revision mends those. Look at `Relay.PutBack` too.

**Open.** No fix is in force.
