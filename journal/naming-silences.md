# Whose silence is it?

**The problem.** A piece's gaps are of a whole group. Headquarters found single sensors' silences from summaries, and the farm only noted that *some* sensor was silent.
Headquarters guessed which from the note's distance to a sample. That failed where two silences overlapped, for a sensor that was slower than declared, and for a doubt between two restatements
([K19](bugs/K19.md), [K20](bugs/K20.md), [change-7](bugs/change-7.md), [jitter](bugs/jitter.md)). At a window's end it also guessed where the next sample lay ([seed-23005100](bugs/seed-23005100.md)).

| Option | Finding |
|---|---|
| A margin of 1% of a step at the ends | Passed the seed, and made a record complete without its first sample |
| One more sample at each end of every cut | Puts off every record until that sample has come. Not built |
| Holes that carry their sensors everywhere | Rules would get a hole for each change of the set, and need none of that. Not built |
| Every piece gives each sensor's neighbours | Two times a sensor a piece, where a second's samples at 10 Hz take about as many bytes. Not built |
| The farm alone finds silences | Headquarters would no longer check it, and also holds samples that the farm has lost. Not built |
| **Named notes, and neighbours only where a loss is suggested** | Chosen |

A read of the log lists each field sensor's silences beside the holes. A piece notes the short ones by name, and a later piece of that span ends them.
The log is read for a neighbour only if a sensor's first or last sample lies further from the piece's end than any of its steps. A piece with no silence and regular times has no more bytes than before.
The cost with irregular times was not measured.

Pieces of 0.3.0 are judged as they were.

**A wrong first try** at [relive-2](bugs/relive-2.md) let any single sample begin the slower rate if the next came a period later. A loss of nine fast samples then passed, as an existing test showed.
