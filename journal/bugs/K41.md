# K41: an alarm code that first shows after a long gap doesn't ring in an open episode

**Found by** reading the design. A task must find the same wherever it starts, so it forgets a code after a minute.

**Fix.** A code with nothing remembered before it is held against the episode's last alert, which the ledger has.

In a group, that alert may be another member's, so the code is held against all the episode's active alerts. To ring all the same would repeat an alert at each gap.
So a code that already has an active alert in the group's episode doesn't ring again after a gap, though it would with none.

**Not faults.** Codes after ten in 10 s are one chattering episode, as promise 8 has it. An episode's alerts end together by the language's definition.

**Tests.** A script of the stages' `codes.txt`, and `TestCodeOfAGroupThatFirstShowsAfterALongGap`.
