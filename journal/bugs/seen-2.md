# seen-2: a new fault was folded into an earlier flood, with no tone

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** when a rule has raised over ten alerts, and another turbine, or a second grid fault, trips it within a minute.

**Cause.** A flood was any of a rule's alerts at under a minute apart, and only a new row rang. The command folded a whole snapshot.

**Fix.** A flood is faults that begin within 5 s, with their quick repeats, or one fault that keeps coming back. Breaking at a gap of 5 s would not do, since one chattering sensor bridges every gap. The cost is that a fault which creeps over a farm has many rows.

**Test.** "a new fault rings and shows as itself" in `pages/test/truth.test.js`, and `TestALaterFaultIsNotFoldedIntoAFlood` in `cli`.
