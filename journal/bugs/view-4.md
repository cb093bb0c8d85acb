# view-4: a turbine with no power for 8 s "kept producing"

A test of the pages of 0.5.0 in a browser found it. The grid report said so.

**Cause.** All that was known, and was no trip, counted as that. Three tests expected it of a stop of 1 or 2 s.

**Fix.** Such a stop has the outcome `lost power, then resumed`, and its length in `stop`. Beside a trip or a gap it is a note. With slow samples the length is a bound.

**Test.** In `pages/test/unsaid.test.js`, "a grid report tells of a stop that was too short for a trip". `TestAStopThatIsNoTripIsToldWithItsLength`.
