# undeclared: what a gateway's record left undeclared was a guess, with a mark

**The rule.** What is undeclared never passes for good, and is never acknowledged and dropped. An upgrade stops no alerting that works.

**How it showed.** An undeclared bridge's retained value with no time counted, with a mark, even under new credentials. A dead gateway's replay was also heard, so it put off or ended a silence, with no mark.

**Fix.** Under new credentials, such a value is kept as uncertain and answered as refused, as the quality 0 is. No rule uses it, and health names the setting (`field/retained.go`).
Under any credentials it is not heard, and is no sign of life. A living gateway may have sent it, so a silence that begins before it and rings after it is marked `may_be_replay` (`flow/unsure.go`).

**Its cost.** Until a new bridge is declared, a value that it opens with raises no alert, and a switch is uncertain until its next report. That takes back part of [bridge-undeclared](bridge-undeclared.md), where such values were dropped. Now they are in the record.

## Credentials from before the upgrade

These guesses stay until the site runs `windsnap gateways set`, and health names each setting.

| Undeclared | The guess | Mark | The two worlds |
|---|---|---|---|
| `--quality` | The quality 0 is good, unless the ledger has learnt the dialect ([caveat-2](caveat-2.md)) | `quality_unknown` | A sound OPC UA source, and a failed OPC Classic one that has never sent another number |
| `--aliases` | Aliases hold 5 s after a gap with no birth ([wire-12](wire-12.md)) | `alias_unconfirmed` | A node that lost data, and one that lost a birth with other aliases |
| `--retained` | A bridge's retained value with no time is new ([pry-3](pry-3.md)) | `may_be_replay` | A gateway that sent it during the move, and one that died long ago |

**Why that is right.** In each row the worlds send the same bytes, and the ledger has nothing that parts them. Only a declaration does, and none can exist at the upgrade, since the earlier release has no records.
In the first world of each row, that release raises true alerts from those samples, so parking them would stop alerting that works. In the second, using them unmarked would pass a wrong value for good.
What is left is to use them, and say only what is true in both: that the alert went by a value that may have been misread. New credentials never guess, and one command ends it for old ones.

**Ends.** An alert whose clear time or look-back has a guess says `end_unsure` (`flow/ending.go`). Such an end is shown without a quorum too, since no waiting settles it.
A wrong guess can also keep an alert from being raised, as before the upgrade. Only health tells of that.

**Tests.** `TestAllThatRestsOnAnInheritedGuessSaysSo` has each guess raise four alerts on a whole fleet: at once, after a `for`, through a mean, and as a gate. Each alert and its record must have the mark. `TestAnEndThatRestsOnAnInheritedGuessSaysSo` has each clear one.
`TestKnownAnInheritedGatewaysBadZeroRaisesNothing` is the limit's expected failure.
`TestADeadGatewaysReplayEndsNoSilence`, `TestAnUndeclaredReplayIsNotHeard` and `TestAnUndeclaredBridgesQueuedPulseIsKept` are for the fix. No seed draws an undeclared bridge.

**A reader's verdict: ended.** For inherited credentials this is no case of two worlds that nothing can part, since the record parts them. It is the most that both halves of the rule allow.
At first a guess still passed for good when it cleared an alert. That now says `end_unsure`.
