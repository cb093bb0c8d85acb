# depot-3: after a link's outage, the separate ends of a storm's alerts shared one message

**Found by** an independent test of the operator's tools. Thirty alerts ended 1.5 s apart while the link was down. One `alert_cleared` followed, which named 20.

**Cause.** Events that come together are split by when their alerts happened, and that was always the start. Acknowledgements were never split.

**Fix.** An end goes by its own time, and an acknowledgement by its own (`hq/hook/split.go`). For a webhook that pages, an incident still ends as a whole.

A reading then found that each part kept the whole event's count of turns, so that its next event could get the same id. A part now counts its own: `TestAPartOfASplitEventSharesNoIDWithALaterOne`.

**Wrong guess.** That an event's incident shows whether its webhook pages. Gathered events have none, and a paging test failed.

**Test.** `TestWhatBefellAFloodsAlertsOneByOneIsAllNamed`.
