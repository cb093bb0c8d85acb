# early-final: a mismatch is called final, and then judged again

**Found by** the audit, in one run of seed 7010 on `20d24ed1`, on four cores that a second cluster shared.

**It showed** in the first revision of a provisional alert of a rolling mean, on the batch protocol, after most edges had been away four times. It listed a final `value_mismatch`: "The farm no longer had all of the rule's input".
No disk was lost. 20 s later the farm withdrew the alert, and the second revision had no mismatch.

**Cause**, as far as the code shows. Headquarters takes any `rebuilt` seal to mean that the input is gone for good (`snapshot/assemble/value.go`). A farm also sent one for input that was only out of reach.

**Fix.** That of [needless-rebuilt](needless-rebuilt.md). A mismatch is final only under a seal that will not be made again.

**Test.** `TestAValueWhoseInputIsOnlyOutOfReachMayYetAgree`.
