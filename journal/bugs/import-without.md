# import-without: an alert said that it was judged without samples that the farm had

**Found by** seed 77000182. An edge that was cut off doubted a line gateway's clock, and lost the lane. An import then gave the sensor a new id, and an alert of that time named the doubt for good.

**Cause.** Such a left-over doubt ends once its source has been on time for 15 s, or has got past the wait. Only the doubted id's own channel was asked. After the import that has no reader, and so no watch, and its samples stop 31 s later.

**Fix.** The channel of any heir can show it.

**A wrong guess** was that a task's heir kept a hole of its forerunner's. A log of each wait showed a doubt, and no hole.

**Test.** `TestALeftOverDoubtEndsOnceItsSourceIsOnTimeUnderANewID`. Other changes have since moved the seed's story, so that it passes without the fix. On the commit at which it failed, the fix alone mends it.
