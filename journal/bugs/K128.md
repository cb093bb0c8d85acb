# K128: a false `silent` alert is confirmed as parted edges come back

**Found by** repeated runs of the stories: `TestWhatOnlyAnEdgeThatIsDownHasHeardIsNoSilence` failed in 9 of 400, and in 6 of 200 exact orders.

**Cause and fix.** It was the product's fault, and is [K26](K26.md). The test is unchanged.
