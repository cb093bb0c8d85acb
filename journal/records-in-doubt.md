# A record is partial while its backlog is in doubt

## The problem

A backlog's samples move if its end shows that their clock was fast. Snapshots wait 2 minutes for that at most, since a record is due in 5.
The record then said `complete`, and in one world lacked the end of its true window ([K11](bugs/K11.md)). For the alert's own stream that is a shift of the whole window. For a related stream of another gateway it is simply wrong.

## Options

| Option | Verdict |
|---|---|
| Hold the samples until the doubt ends | Not built. The record at its deadline would lack samples that the farm has |
| Go by the alert's `without` | Not built. That names only the rule's own inputs |
| Mark the alert as `Checking` | Not built. That holds back every later revision for 3 minutes, partial ones too, and asks for a comparison that finds nothing |
| Mark each piece, with the time at which its doubt lapses | Not built. It would cover other farms' shares. But nothing sends a piece again if its samples stay, so a right clock's record would wait the whole 10 minutes |
| A flag on the alert, which only turns `complete` into `partial` | Chosen |

A watch names the kinds of which it doubts samples that came over 10 s late. The ledger marks the alerts whose pictures have those, until the doubt ends. One that has not [leapt](bugs/K11.md) lapses 10 minutes after its last message.
The mark is set with a backlog's first message, long before any piece is released, and is cleared by the report that lists a move. So the two can't cross.
An ordinary backlog makes no more revisions, since its snapshots already wait as long.

## What failed

- **One flag for all of a turbine's unread kinds.** When an edge died, another gateway's short doubt ended the stalled one's. It is now a set of kinds, and a stalled source stays in its watch.
- **Ending a left-over wait by the watch of unread kinds.** A rule had begun to read one of them, and a record stayed partial for 10 minutes (seed 71710006). It now asks whichever watch has the kind.
- **Taking a kind that had left the watch for stalled.** Its lane had moved in its backlog, and another gateway kept the wait open (seed 72720026). The watch now forgets it.
- **No end to the span.** A source that died in its backlog would have put ten minutes of later alerts in doubt.

## Long stalls, other farms, and snapshots by hand

| Option | Verdict |
|---|---|
| Hold every snapshot by hand | Tried. Four scripts that upload history and save it waited 10 minutes |
| Let no doubt lapse | Not built. Each alert on uploaded history would stay partial for ever |
| Hold for as long as it takes, but only a backlog that has leapt | Chosen. One set of kinds serves the wait, snapshots by hand and the leap's reason |
| Send a farm's doubts with its status | Not built. A piece could overtake it |
| Put them in its answer to a relayed cut | Chosen. No record is final before that answer, which waits for the pieces of a move |
| Date a long stall in looks of 12 minutes | As it was. The first look sees no proof, and the next takes its samples for settled |
| One look over all that has come, if little came in between | Chosen. It needs no state, so a new primary does the same |

After a blackout in the stall, the right alert first came 6 s late: the new watch's look began at its own start. A look now goes back to any stalled wait whose source has been heard again.
Letting the checks accept a last `not_dated` ended stories before their backlogs did. They accept it only where a gateway has died.

## What stays

- The limits in [K11](bugs/K11.md).
- A sensor that died in an outage keeps the records of the time before that partial, until its wait is left over or lapses.
- A headquarters machine of 0.5.0 ignores the flag, and another farm's doubts.
