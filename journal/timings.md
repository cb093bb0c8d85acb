# Who says how far a time can be trusted?

## The problem

A clock that was 40 s slow gave a complete record whose streams were 40 s apart. One that stepped back 60 s, or was an hour slow, hid a fault. The simulation passed all three, because it judged by the farm's times.
No dating can be right every time. In a model of 1,000 gateways with one periodic sensor, the code of 0.3.0 put some sample over 2.5 s from its true time for 471, and the best candidate still did for 177. So the record must say what is not known.

## Where the word comes from

| Option | Outcome |
|---|---|
| The dating function gives it | Not built. That runs only where a lag has jumped, so the word would have to be stored and revised. A mistake in dating would also vouch for itself |
| A quality flag on each sample | Not built. Flags are in the digest, so a word that got better would revise a complete record. And a flag can't give the lag |
| A second read of the log, when a piece is pulled | Not built. Alerts would lack it, and samples can move between recording and pulling |
| **From each sample's offset and first arrival, where samples are read** | Chosen. It needs no state. A steady chain that came on time is decided from its entries' headers |

A sample that came on time speaks for those that lead up to it, or a gateway that flushes every 10 s would be marked for 8 s in 10. It doesn't speak for later ones: a clock that stops in a reboot, and goes on from there, leaves no break.

**The cost.** A read sees about 8 s beyond its span, so the older part of a right clock's long backlog is `unverified`. Reading on to the backlog's end would make each stride of a review read all the rest.
The same span can therefore get a better word in a later read. Both are true, so a record keeps that of the piece whose samples it serves, and no word makes a revision.

A piece has notes only for exceptions, and one flag on the link says that it was looked at. A batch gateway's offset says all, so its pieces need neither.

## Checking by true times

The old checker gave each sample of a fast clock a range of allowed times. Only plain limits then have one right answer, so wrong clocks were never drawn beside switches or holds.
Wider ranges would have excused nearly everything. So the checker now has three steps:

1. It reads from the logs which time the farm has given each sample. That must be within 2 s of the true one, or marked.
2. Alerts and records must be exactly those of these times.
3. Each alert of the true times must stand, no further off than its samples are. It may be missed only where its inputs are out of step in a way that no farm could mend.

A mark alone can't be the test. The code of 0.3.0, given the marks, marks every sample after a step back, and still misses the alert. Step 3 finds that.

**What no mark can show** is an alert that is missed because two of its rule's inputs have clocks that differ by under 10 minutes. There is then no alert or record to mark. The sensors' health says that one is late.
