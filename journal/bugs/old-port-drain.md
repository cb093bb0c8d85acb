# old-port-drain: a trial that closes a port may pass on what came through it

**Found by** a reading for timeouts that decide what stands. It has not been shown.

**How it would show.** Settings close a port that some gateway still needs, while a source stage is over 5 s behind. The trial passes, and that gateway is not heard again.

**Cause.** `hearAgain` waits for `oldPortDrains`, and then counts all that a source stage takes in. That goes by when the stage gets to an entry, and not by when the entry arrived.

**Open.** No fix has been tried. `HeardIn` should go by arrivals.
