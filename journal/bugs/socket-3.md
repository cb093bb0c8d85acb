# socket-3: a try gave an all-clear for a dead sensor

**Found by** an independent test of the clients, connectors and pages.

**How it showed.** One of three bearing temps stopped, or turned bad, after 5 s of 60. A rule on it alone "would have raised 0 alerts", with 98% of its input.

**Cause.** A try went by the holes of whole kinds, and never by qualities.

**Fix.** It goes by the good samples of each sensor that the rule reads, each for as long as the rule would hold it (`rehearse/input.go`).

**Test.** `TestOnlyTheGoodSamplesOfARulesOwnSensorsAreItsInput`.

**Cost.** One more pass over the samples that are tried. It has not been measured.
