# screen-28: small faults in the pages

**Found by** an independent test of the pages in a browser. Each had its own small cause.

| Fault | Fix | Test |
|---|---|---|
| A withdrawn alert's headline kept its value, and the earlier alerts didn't mark it | Both say that it was withdrawn | `TestAWithdrawnAlertsHeadlineHasNoValue`, `diagnosis.test.js` |
| "Use this" mended one of three limits in Fahrenheit | One offer has them all | `TestOneFixMendsEveryLimitInFahrenheit` |
| A lone edge couldn't tell whether the link was up, yet gave a last contact | It gives none | `truth.test.js` |
| A new person was behind "Show more" | What is new comes first | `admin.test.js` |
| "Show now" cleared the filter | The page keeps it | `truth.test.js` |
| On a phone, Admin's buttons and Sensors' problems were out of view | Their rows wrap | `admin.test.js` |
| The grid report's "Lowest" was not the lowest sample | It is headed "Its deepest phase". Phases can have different levels, so the figure was the right one | None |
| Raw reason codes, a slow save that closed the next dialog, tokens' rows and secret | Each was mended | None |
| Trends' times and capitals, and vowel signs in names | Each was mended | With those pages' tests |
| A sensor that had stopped lost its last value and time | It is still "not heard", but the farm reads further back for its last sample: an hour, or 4 million samples, which is about two minutes of a whole turbine of 1,000 sensors. An older one would take a search of the whole log | `TestReceptionShowsEachSensor` |
