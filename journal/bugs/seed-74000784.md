# seed-74000784: a span of a snapshot by hand crossed again after its acknowledgement

**Found by** a sweep of the simulation.

**Cause.** An alert takes over a span that a snapshot by hand has queued, so as not to wait behind it. Its own pull then waited 0.4 s for the span's end. Headquarters acknowledged the first piece meanwhile, and the second was sent whole. Seed 71320279 did the same.

**Fix.** A pull of which a part has been saved is taken again without that part. A late span now reopens what is saved under a pull too: that was left to the pull's edition, and was forgotten if the pull failed.

**Test.** `TestASpanThatIsSavedWhileAnAlertPullsItCrossesOnlyForLateSamples`.
