# left-613: A mail server that hangs holds a recipient's mail for 10 minutes, and 64 refused messages hold up a webhook's whole queue

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix has been tried.
