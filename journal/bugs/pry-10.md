# pry-10: a switch that changes just after an import has a hole up to that

**Found by** an independent test of the latest fixes.

**How it showed.** Four of ten records lacked 0.2 to 0.6 s of a door that had just got a new id. After the first fix, six runs of fifteen still lacked up to 0.1 s.

**Cause.** Two. An heir that had any sample by 2 s after the import inherited nothing. And its signs of life began with its taker's first message after the import, so its gateway was unseen until then. That was hidden whenever the bequest came late enough to hand on only the newest `Follow`.

**Fix.** A sensor that changes just after the import also inherits its value of the import's time. The bequest has a sign of life for the time around the import.

**Test.** `TestAnHeirThatChangesAtOnceHasItsValueUpToThat` and `TestAGatewayIsAliveAcrossAnImport` in `internal/edge/source`. The script that found it passed six runs of six.

**What failed.** The first version of the first fix did nothing, and the script passed by chance. Its test passed without the fix too, which is how that showed. Handing on later `Lived` notices changed nothing, since those tell only of pauses, and not whether a value is seen.
