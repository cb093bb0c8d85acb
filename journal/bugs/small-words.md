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
| `32766,32767` was read as one mark for no value, and a false alert followed | A mark that could be two is refused | `TestTwoMarksWithOnlyACommaBetweenThemAreRefused` |
| A responder of one farm saw the name of another's failing receiver | A receiver of only others' rules is left out | `TestALimitedAccountHearsOfNoReceiverThatTakesOnlyOthersRules` |
| `doctor` said nothing of a stopped upgrade | It warns | `TestAStoppedUpgradeIsAWarning` |
| The list of rules said "No alerts" of one that records | It counts its recordings | None |
| `at most every 7` offered seconds, `at most evry week` got advice on baselines, and `49,5-50,5` "I read -50,5" | The advice fits the step | `TestAdviceFitsWhatWasTyped` |
| The dialogs for settings and receivers refused every Save after somebody else's | They show theirs, and ask which stands | "a draft that was overtaken can still be saved", "a stale form of a receiver can still be saved" |
| Unticking "link lost" gave an error about `link_restored` | The events that follow from it go with it | The second of those |
| Narrow screens cut off Sign out and the buttons of settings | They stay in view | "no narrow screen hides a version's button" |
| An edge that went down had a finished upgrade "switching", or "going back", again | Headquarters shows what that edge last ran | `TestAnEdgeThatGoesDownAfterwardsReopensNoUpgrade` |
| Fleet advised replacing a machine that an upgrade's trial had down | It tells of the upgrade first | `TestAnEdgeThatIsDownInAnUpgradeIsNotFirstTakenForBroken` |
| "The upgrade has stopped" stayed after Make final | It goes then, unless a farm has gone back from its order | `TestAStoppedUpgradeIsNoNewsOnceItIsMadeFinal` |
| A farm's first settings were said to be undone for only 9 s, and later ones as "Settings differ" | Going back keeps the note, whose title is "Settings undone" | `TestAFarmsFirstSettingsAreStillSaidToBeUndone` |

The finders' stories of the first seven pass on real processes.

Three came from fixes of this release, and were found by reading those:

| How it showed | Fix | Test |
|---|---|---|
| The list of rules had all of a rule's recordings under "In the last 7 days" | `GET /rules/activity` counts that week's | `TestActivityCountsOnlyAWeeksRecordings` |
| `--since 202701101800` was read as milliseconds, in 1976 | Digits that are also a date of these years are refused | `TestADateWithNoPunctuationIsNoEpochTime` |
| A SCADA file was refused for "Page 1 of 2", or a footer of words | Page numbers and repeated titles are passed over. Words refuse a file only if values follow them | `TestPageNumbersAndFootersRefuseNoFile` |
