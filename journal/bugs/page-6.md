# page-6: Fleet shows an empty backlog that it can't know

**Found by** an independent test of the pages in Chromium: the last edge of three showed 0 B in place of 225 kB, and headquarters showed a total of 0 B above a farm with 17.4 kB.

**Cause.** With no leader, an edge's figures were taken only if it had once held the link. Headquarters' total left out the farms that it didn't hear, and didn't say so.

**Fix.** Any edge's figures serve when there is no leader. Figures that are not current are grey, a zero among them is "Not known", and a total that lacks a farm is "At least". `windsnap fleet` says "not known" too. The API still gives numbers, with `link_up` and `leader` to tell whether they are current.

**Test.** `TestAnEdgeThatNeverHeldTheLinkStillTellsOfItsBacklog`, and the test of Fleet in `pages/test/truth.test.js`.
