# An independent test of gateways' records, and of changes of quality

Somebody who wrote neither [the record](a-gateway-has-a-record.md) nor [the retiming](a-change-of-quality.md) tried both on real processes.

**The main rig** had 20 gateways on three edges, each with a node that changed, failed and returned at random. They wrote as Telegraf does (to a random edge, with a timeout of 1 s), as JSON, or as Kepware.
They had heartbeats at 4 Hz, 1 Hz or none, and clocks that were right, 20 s fast or 25 s slow. Edges were paused and killed, and backlogs came in any order. Each second of two snapshots was held against what the node had been.

## Found and fixed

| What happened | Cause | Now |
|---|---|---|
| With a slow clock, a value was served as failed and its failure as good, or a return was lost, in complete records | A lone report at an edge with no heartbeat in the last 3 s counted from its arrival, and its fellows by the slow clock. With three edges at 1 Hz that is three reports in ten | An edge goes by the last steady lag for 10 minutes |
| The same for Kepware and Sparkplug, and a resend of a change's first message ended a failure | A message with its change's own time was taken to have none | It dates the change |
| With a fast clock, a failure that came just as its old stamp was the present cost the returns after it | It passed for the clock being put right | A report with the stamp of the change before it has that one's offset |
| A certificate that was made with the link down raised a false alert on OPC Classic's 0, and made its gateway's switch unknown | The farm looked its gateway up in accounts that it didn't have, and took it for inherited | The certificate names its gateway |
| For a day after a token was revoked, health said that rules used its zeros, and named a command that could not succeed | The same fallback | It asks only of a gateway that exists, or is sending |

In the two runs with backlogs, 15 of 40 gateways had a wrong second before the fixes, and 8 after. Those that remain are below, or are marked in their records.
The lag could have come from the logs, which every edge shares. That needs a look for each poll, so an edge that has just started still dates a lone report by its arrival.

## Found and open

- [bridge-undeclared](bugs/bridge-undeclared.md) and [quality-order](bugs/quality-order.md).
- A backlog with no signs of life and no times of sending can't show when a failure came. It counts at its arrival, and a failure and return in one message may pass for a resend. The record is complete.
- A lone report that a frozen edge reads on waking counts from the start of the stall, though its resend came later. That was up to 4.7 s early here, for sources with no heartbeat.

## Nothing found

- Right clocks with heartbeats and backlogs in order, through pauses and kills. Clocks 70 s fast, after the fixes.
- Mosquitto with the manual's settings, on a fleet that was installed as 0.5.0: alerts came before, during and after the upgrade, with zeros and retained values that had no time.
- A new bridge whose gateways send the quality 0. Undeclared, nothing passed for good, no alert came, and health named the setting. Once declared, every alert came, also through a move.
- A restore from a backup that was older than the declarations. The farm gave them back, and alerting went on.
- A record that was declared, changed, removed and made anew with the link down. Each counted from the link's return. A second token kept its gateway's switch known when the first was revoked, and a viewer of one farm got 403 on all three routes.

**Not tried.** Telegraf itself. One token for several gateways was tried only behind a bridge.
