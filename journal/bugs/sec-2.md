# sec-2: an admin whom a disk image revived could keep their access

**Found by** a review of the defaults, which named the time until a farm connects. A reading of that code found what outlasted it.

**How it showed.** A lone headquarters machine that is put back from an image accepts the image's accounts until a farm shows it a later change. A revoked admin could make a token meanwhile, or set company sign-in, and those went on working.

**Cause.** Only what was older than the lost change was doubted.

**Fix.** Every account and company sign-in then waits for `windsnap users confirm`, as after a restore.

**Test.** `TestAnAdminWhomADiskImageRevivesLeavesNoWayBackIn`.

**Cost.** An account that an honest admin made in that time waits for the same command.

**What failed.** To doubt only the accounts that a revoked admin had made, by their makers' names. That admin can remove their own account first, and the first farm's list may itself lack the revocation.

**What is left.** The time until a farm connects. An image's disk is that of a restart, so the only guard would be to refuse everybody after each restart, and for good while every link is down.
A farm that is cut off can't learn of a revocation either, and its people must be able to sign in.
