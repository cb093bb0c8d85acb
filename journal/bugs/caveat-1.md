# caveat-1: input that was over 24 hours late was acknowledged, and never judged

**Found by** a test of the manual's stated limits against the promises.

**It showed** with a backlog of 30 hours ago. Its fault raised no alert, and a record stayed complete without its change.

**Cause.** The ledger clipped each late span to the last day, and forgot what older snapshots had asked for.

**Fix.** A late span of any age is judged, and reopens snapshots. The ledger keeps its last 20,000 snapshots and 100 standstills whatever their age. The second keeps an old blackout from being judged as silence.
Where the farm has forgotten a task's alerts, or dropped a task that an import ended over a day ago, the rule's coverage lists the span as `unjudged`.

One span that is over a week long is judged for its first hour and its last day. A gateway that connects sends values that may be months old, and each such span would otherwise have months judged and sent again. A backlog comes as many spans, each from its own samples on.

**Cost.** A ledger keeps up to 20,000 snapshots' wants on any farm, where only a busy one did.

**Limit.** A snapshot that the farm has forgotten, beyond those or under release 0.4.0, is revised only when [its time is saved again](record-2.md).

**Test.** `TestInputOfAnyAgeIsJudgedAndRevisesItsSnapshots` and `TestInputFromBeforeForgottenAlertsIsInTheRulesCoverage`.
