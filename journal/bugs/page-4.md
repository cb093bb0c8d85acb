# page-4: Get more saves less than it says

**Found by** an independent test of the pages in Chromium: a sensor added with turbine 5 to a snapshot of turbines 1 and 4 was saved on turbine 5 only. Another farm's streams were dropped without a word.

**Cause.** A snapshot about no one turbine gave new sensors to its own turbines only if no other was named. The estimate listed turbines and kinds as if each had all.

**Fix.** Such a snapshot's turbines always get them. The estimate says which turbines have all the kinds, if not all do, and warns of each farm that is left out. The dialog names the farm and the turbine. A snapshot by hand is still of one farm.

**Test.** `TestMoreOfASnapshotSavesWhatItSays`.
