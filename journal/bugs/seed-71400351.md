# seed-71400351: an alert is confirmed 40 s early, and then withdrawn

**Found by** a sweep. A Sparkplug gateway's clock stepped back 40 s just before an outage. Its first message afterwards had new samples, and then the last one from before, again.

**Cause.** A watch ended its doubt if the last sample to come was a resend, and took all that came with it for resends too. Those were then settled at their stamps, and their alert confirmed.

**Fix.** A resend speaks only for the samples that lead up to it. The seed's true alert is still 0.4 s late, as in [clock-11](clock-11.md).

**Test.** `TestAResendOfTheLastSampleSpeaksOnlyForWhatLeadsUpToIt`, which failed without the fix.
