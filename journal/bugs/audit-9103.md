# audit-9103: OPC UA switches are unknown while an edge reads them

**Found by** the audit, in seeds 9103 and 9104, on crowded cores.

**How it showed.** Records listed a switch as unknown for 0.06 to 4 s, and had the turbine's periodic samples of that time. A value is known only while a connection vouches for it, and only a writer did.

| Cause | Fix | Test in `edge/ingest/direct` |
|---|---|---|
| After a blackout, an edge held its first messages until it knew who was to write, and vouched only from then | Whoever writes a connection's first message vouches from it, unless another had read that time | `TestAValueIsKnownFromTheFirstSampleOfAnEdgeThatWaitsToWrite` |
| A standby wrote for a moment before the owner connected. When it died, the farm doubted the time between them | The owner says that nothing was missed from up to 3 s before its own start, if the other had read that | `TestAStandbyThatWroteForAMomentLeavesNoGapWhenItDies` |
| An edge copied samples for 15 s while no other wrote | It takes over once its messages have gone unkept for 10 s, and no writer answers | `TestAStandbyWritesOnceNobodyHasKeptItsMessages` |
| An edge that had vouched last hung up before the writer had heard of that. This was found by reading | It stays until the writer has vouched again, for up to 30 s | `TestAnEdgeThatIsReplacedStaysUntilTheWriterHasVouchedAgain` |
| A takeover spoke for only the last 6 s of a backlog that came as one message. A test failed of it once in 600 runs | It speaks for all of that message's span | `TestABacklogInOneMessageMakesUpForAConnectionThatEndedAtItsStart` |
| A standby copied for up to 10 s before it took over. If it died meanwhile, the switches were unknown from its owner's death | Once it has had to copy and hears no writer, the report-on-change sensors are its share, so it vouches for them. It is still no writer. An owner that was only late vouches again | `TestAValueIsKnownWhileAStandbyThatSoonDiesCopies`, `TestAStandbyThatOnlyFailedToHearTheWriterLeavesNoMark` |

The farm still doubts a value from up to 2 s before the last reader's end, since it can't know when that was.

**What failed.** Writing a first value under its own time added a needless sample, on servers that stamp each reading. It takes the farm's time if the values agree.
A takeover test on a busy computer once marked 0.85 s as `order_unknown`. A first value that another edge had overtaken can cause that, so such a value is no longer reported. `TestAFirstValueThatIsReadLateDisputesNoChangeThatAnotherEdgeHasWritten` gives the same mark without that.
