# field-13: a maximum is imported as the mean

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** Only one row under the header was read, and columns with no heading were passed over unsaid.

**Fix.** A row of figures is read above or below the units, with merged headings. A figure that is not known, such as a total, leaves its column out. Unread rows and columns with no heading are listed.

**Test.** `TestOnlyAMeanIsStoredAsOne`.

**A second reader** found that a merged heading over words that are not known, such as `Höchstwert`, still gave the maximum as the mean, with a note. That is now refused.
The fix had also taken a unit of `min` for a row of figures, which left out every column of an ordinary file.
