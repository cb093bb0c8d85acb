# small-words: small faults of the tools and pages

**Found by** independent tests of the operator's tools, of access and of the pages.

| How it showed | Fix | Test |
|---|---|---|
| An account that is limited to some farms was told the default budget | It gets that part of the policy too | `TestALimitedAccountIsToldTheTrueBudget` |
| With no certificate, `verify` passed a case with added data | Trends, and folders of other alerts, count as data | `TestDataThatIsAddedToACaseFailsItsCheck` |
| Ten slow uploads of one account refused everybody's | One account gets half of the memory for files | `TestOneAccountsSlowUploadsLeaveRoomForOthers` |
| A plain header's value spoilt a bundle's `health.json` | Secrets are taken only out of its strings | `TestScrubbedJSONCanStillBeRead` |
| `trends export` refused epoch times | Every command takes them | `TestATimeMayBeInEpochSecondsOrMilliseconds` |
| Change a limit rewrote a gate's equal number in a name or message | A clause that tells of the gate keeps it | `TestWhatANameSaysOfAGateStays` |
| The audit log called a removal of trends an import | It says which | `TestAFileOfTrendsIsPreviewedAndThenStored` |

The finders' stories of those pass on real processes.

**Open,** with no fix tried:

- Two marks for no value with a comma between them are read as one number.
- Fleet's words for an upgrade or a change of settings can be stale, and `doctor` says nothing of a stopped upgrade.
- A responder of one farm sees the name of another's failing receiver.
- Some dialogs refuse every Save after somebody else's, some advice on rules is wrong, and narrow screens cut off buttons.
