# K20: with irregular times, a sample that is lost before its gateway can go unnoticed

**Found by** `TestALossAtTheEdgeOfIrregularTimes`, which measured it.

**No fix is possible without numbers.** With a spacing of 100 ms that varies by 30 each way, two samples 150 ms apart are neighbours in one history, and have lost one between them in another. One record must be complete, and the other must not.

**Not tried.** At a window's edge, headquarters lacks the sample on the far side, so it misses some losses that the farm could see: longer pauses, and a skip in a batch gateway's numbers.
Sending one more sample at each end would show those. It would widen every cut, and put each record off until that sample has come.

**Test.** `TestKnownTheLossOfAnIrregularWindowsLastSampleIsListed`, an expected failure.
