# shown-3: a press is lost if its button moves

**Found by** a browser test in which "Remove…" once opened no dialog.

**Cause.** A read-back or a banner that comes between the press and the release moves the button away, and the browser then gives no click. That is inferred for the failed run, whose read-back was late, and the new test shows it at will.

**Fix.** A button captures the pointer until that itself moves.

**Test.** "a press counts though its button moves meanwhile, and not if it is dragged away".

**Cost.** None.
