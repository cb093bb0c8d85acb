# warden-16: `webhooks list` printed the secret path that it hides

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** A receiver answered 404 with "Cannot POST" and the path, and admins saw that in the list.

**Cause.** Only keys and headers' values were taken out of a receiver's words.

**Fix.** So are the address's path, query and password, whole and in pieces.

**Test.** `TestOnlyAdminsGetWhatAReceiverSays`, which had wanted the path there as proof that admins get the words.
