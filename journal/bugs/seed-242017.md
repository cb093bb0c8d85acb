# seed-242017: one silence gives two confirmed alerts

**Found by** a sweep of new seeds.

**It shows** thus. Two confirmed `silent` alerts are of one episode. The seed has stalls and clears by hand, and fails in about one order of five. It fails at ed4d375 too.

**Cause.** The episodes were distinct, but the first never cleared. Its end waited for a dead edge that might have heard more. That hole is forgotten only when no key of the task is restless, and the second silence lasted.

**Fix** (`flow/ending.go`). What other edges have heard can only end a silence sooner, so a rule of silence alone doesn't wait. With a trial of just that, 30 of 30 orders passed, where 2 of 10 had failed.
Any other end waits only while the hole is within the rule's look-back, and not once a later episode of its key is active or confirmed.

**A second cause** showed in 1 order of 35. An edge that was then lost for good had seen the first silence end, and its notice of the second was taken as given. The run could not see that end, so both were active in one episode.
An alert that is taken as given now ends the one before it, with `end_unsure` (`endBefore` in `flow/given.go`).

**Tests.** The seed, `TestAnAlertEndsBeforeTheNextThatIsTakenAsGiven`, `TestAnEndDoesNotWaitForEverForAnEdgeThatIsAway` and `TestAnAlertIsNotActiveBesideTheNextEpisodes`.
