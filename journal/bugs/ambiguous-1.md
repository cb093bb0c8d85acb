# ambiguous-1: a rule's coverage listed a right clock as ambiguous

**Found by** `TestImportsChangeNoAlertOrRecord`, in about one run in three.

**Cause.** Not traced. A look in the middle of a shuffled backlog can mark samples, and the ledger kept that for good. One such mark was mended, and the test still failed.

**Fix.** Coverage lists only turbines that have had an offset. The samples may still be marked `unverified`.
