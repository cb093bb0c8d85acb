# field-12: a zone that a file names is read as UTC

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** UTC was the fallback unless a list knew the words. A place's name also stopped at a plus, and only the first thing that looked like one was tried.

**Fix.** A line that names a zone is understood in full, or else the file needs `--zone`. A heading is not known to name one, so there it still takes words such as "local", a region or an offset.

**Test.** `TestAZoneIsUnderstoodInFullOrAskedFor`.

**A second reader** had 21 more forms read wrongly, unsaid. These now need `--zone`: an offset that was read in part (`UTC (-5)`, `UTC+1/+2`), two lines that differ, a place or an offset in any other line above, a column of zones, and more short names in a heading.
A heading such as `Time (Berlin)` still passes for UTC, since any word may stand there.
