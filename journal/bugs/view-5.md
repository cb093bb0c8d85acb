# view-5: the grid report counts no dips for a farm that has sent nothing

A test of the pages of 0.5.0 in a browser found it. A farm with no link had "With a dip 0" and "Tripped 0". A blackout was "-0% or lower".

**Cause.** A farm's line added up only what was seen.

**Fix.** With any turbine not known, a count is "not known" or "N or more", and the lowest voltage a bound. No share is below zero.

**Test.** In `pages/test/unsaid.test.js`, "a grid report counts nothing for a farm that has sent nothing". `TestAFarmsLineHasNoCountThatItCannotKnow`.
