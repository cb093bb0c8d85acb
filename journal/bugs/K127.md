# K127: on a 20 kbit/s link, an alert's record came late behind snapshots by hand

**Found by** running CI's tests over and over. `TestByHandGivesWayToAlerts` failed 33 times in 400.

**It showed** as an alert that was still collecting 2 s after its window.

**Cause.** The transport, as a trace of its packets showed. A full packet takes 0.56 s of that link, and nothing overtakes one that has begun. A block of repairs closed after a third of a round trip, so each packet of a picture's end was a block, and its repair went ahead of the rest. The last 2.3 kB then took 3.6 s. Which packet had just begun decided the test.

**Fix.** A packet takes at most 150 ms of the link, down to 400 bytes of body. Repairs go ahead of waiting data only for a block of four or more. Under 70 kbit/s, headers cost more: by arithmetic about 9% at 32 kbit/s, where they cost 4%.

**Wrong guesses.** That the scheduler had ranked pieces by hand too high, or that the modem had dropped the packets. Neither was so.

**Test.** The same one, unchanged.
