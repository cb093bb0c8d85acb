# peers-19: too many groups were read as none

**Found by** an independent test against other makers' programs.

**It showed** with `_claim_names` in place of `groups`.

**Cause.** That claim was not read.

**Fix.** The refusal says that the provider has left the groups out, and what its admin can do.

**Test.** `TestGroupsThatAreLeftOutAreNotTakenForNone` in `web/signin`.
