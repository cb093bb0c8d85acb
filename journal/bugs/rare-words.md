# rare-words: a search for a rare word passes over every note

**Found by** [a trial in 22 million alerts](../independent-0.6.0-evidence.md#search-in-22-million-alerts). The goal is a p99 of 100 ms, and it took 190 to 240 ms on a crowded machine. The answers are right.

**Cause.** A word may be any part of a note, and notes have one list, in order of time. That index has 440,000 of them, at about 0.3 µs each, and a search with two rare words may pass over them twice.
Lists by each three letters would end it, if a flood's shared note were listed once.

**Test.** `TestKnownARareWordCostsLittleAmongManyNotes`.

**Not tried.** A headquarters can go back to 0.6.0, which would write notes that such lists lack. A search that went by them would then miss answers, so they need a way to notice that first.
