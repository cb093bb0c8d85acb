# K3: one run of `blackout` said that 594,072 samples had not arrived

**Found by** the authors' measurements, on a host that was short of processors.

**A wrong guess** was that the test bed had ended the run too soon. The same seed, 118274422, passed at the small size.

**Cause.** At full size it showed again. The whole farm's record took ten minutes to cross the link, and the pause between its revisions had doubled to 4 minutes.
The blackout's gaps were still open, so its last piece did not end that pause. The snapshot had every sample for over two minutes while the record still said `not_arrived`.

**Fix.** The pause is 15 s again once nothing is `not_arrived` (`hq/judge/pace.go`).

That record also had 3,269 spans as `source_silent`, most of them some milliseconds at the blackout's start. By the code, those lay in pieces with no samples, which had no note of the blackout. They have one now.

**Left.** The run was not played again with these fixes. Its checker was stopped after 15 minutes and 38 GB, with no verdict.

**Tests.** `TestARecordSoonStopsSayingThatSamplesHaveNotArrived` and `TestAPieceWithNoSamplesStillSaysWhySomeSensorsAreSilent`.
