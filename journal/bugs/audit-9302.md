# audit-9302: a record lists 2 s of a switch as `not_arrived` for good

**Found by** the audit, in one run of seed 9302. A Sparkplug node sent its history to a starved edge.

**The likely cause.** The run's files were not kept, and 14 more did not repeat it, so this is from reading. What a late change bears on was worked out against the entries that had arrived before it.
If later signs of life reach the primary first, it restates the old value as far as those go. The change was then listed as late for less than that, and headquarters waited for the rest for ever.

**Fix.** A change also bears on what it alters among all the entries that the log has (`source/late.go`).

**Test.** `TestALateChangeBearsOnTheSignsOfLifeThatHaveOvertakenIt`.
