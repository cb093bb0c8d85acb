# office-11: a file or a program starts a rule that alerts everywhere, with no question

**Found by** an independent test of the API, and one of the pages (screen-8). `rules add` asked about `above 9.5` on oil at 60 °C, and `rules apply` started it.

**Cause.** Only the editor's check fetched current values. Saving checked without them, so the question depended on the client.

**Fix.** The server fetches them for every new text that is not confirmed, before it takes the lock for edits.

**Test.** `TestEveryWayToSaveARuleAsksIfItWouldAlertEverywhere`.

**Cost.** Such a save waits for the farms' values, as a check does. A program that means such a rule must send `confirm`.
