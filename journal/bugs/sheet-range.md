# sheet-range: a sensor sheet's `range` overrode its `min` and `max`, unsaid

**Found by** reading the importer. The range decides which values of a history are impossible, and which are marks for no value.

**Fix.** A row that fills in both is refused unless they agree. The message has the line and both readings.

**Test.** `TestARangeMustAgreeWithMinAndMax`.
