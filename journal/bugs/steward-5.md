# steward-5: removing one import takes another's values

**Found by** two independent tests, of the operator's tools and of files from outside.

**How it showed.** A file had -999 for some hours, which a second file filled. Removing the first took the second's values.

**Cause.** A removal cleared each cell that the file names, whatever stood there. It can't skip the values that an import leaves out, since an earlier release may have stored those.

**Fix.** A removal sends each value, and takes the stored one only if its mean is the same. Two files that agree on a value still share it.

**Test.** `TestARemovalTakesOnlyTheValueThatItNames`. `TestRemovingTakesAValueThatABadOneContradicts` now wants both values named, where it wanted one blank row.
