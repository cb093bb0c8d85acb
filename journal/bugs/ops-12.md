# ops-12: at an HQ of two machines, a lost one can't be replaced by `join`

**Found by** a later test of the operator's tools.

**It showed** when one of two disks was lost. Making a join code and joining were both refused.

**Cause.** Both change the register, which needs the quorum that the new machine would restore.

**The way out.** The manual now gives the way that works: back up the survivor, restore it there, and join the new machine. On real processes that took 13 s for a small archive. It can lack only a change that the lost machine had acknowledged in its last moment, of which the survivor has the entry but not the word that it was committed. A certificate that is issued with no quorum would not be in the register, and would revoke nobody.

**Not taken.** Two ways were designed. The survivor could issue a certificate with no quorum, and enter it in the register afterwards. But making the code needs a sign-in, which needs the quorum too, so this takes a second way to the fleet's authority that no audit log sees. Or the survivor could be told to retire the other alone. If both were told so across a broken network, there would be two headquarters. Either risks more than the minutes that a restore takes.
No way can be safer than that restore: one of two can't tell a lost fellow from a cut-off one, so going on alone must begin a history that the other, and the farms, can tell from the old one. A restore is what does that.

**State.** A true refusal, and a stated limit. `doctor` fails an HQ of two, so that nobody stays there unawares.

**Test.** `TestAHeadquartersOfTwoFails`, in `internal/cli/doctor`.
