# K5: if every HQ machine's index is damaged at once, only a backup helps

**Found by** the authors, in reading the code.

**Cause.** A machine mends its index by copying another's whole, and a damaged one gives no copy. It takes three faults between two scrubs, where the promise covers the loss of one machine. No damaged index is deleted until a good copy has come.

**Fix.** A machine keeps its damaged index open, for salvage alone. If no whole copy is to be had, those that are behind apply commands up to the moment of the furthest. One then reads keys in order, and goes on at another machine wherever it meets damage. Parts of different moments are never mixed.

**Not taken.** Each machine could keep its last writes, and bring an older part forward with those. That costs every write, and a restart loses them.

**Left.** HQ stops, and says to restore a backup, if some keys are whole on no machine. A machine counts for that only if its index opens, and its damage doesn't keep it from that moment.
That is a true refusal, beyond what promise 2 covers, so it is no known issue.

**Tests.** `TestIndexesThatAreDamagedInDifferentKeysMendOneAnother` and `TestIndexesThatAreDamagedInTheSameKeysAskForABackup`, in `internal/hq/archive`.
