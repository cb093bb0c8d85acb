# engineer-7: a search by a sensor's new name lost its earlier alerts

An independent test of a reliability engineer's work with 0.6.0 found it.

**Cause.** Searches and counts went only by the rule and catalogue that had raised each alert.

**Fix.** The present names find it too, and counts go by those. A sensor that has got a new id is still two.

**Test.** `TestPresentNamesFindEarlierAlerts`.
