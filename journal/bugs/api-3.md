# api-3: a change that the client gave up on is carried out over a later one

**Found by** an independent test of what leaves the system: an offset that had been set through a second edge, and then taken back, came back when the first edge woke.

**Cause.** The client took any request that is harmless twice in a row to be safe on a second machine, while the first still had its copy.

**Fix.** A change names the state that its sender saw, which costs the client a request first. An offset names the admin's offset that it replaces, and the ledger checks that. A change of rules, the catalogue, people or retention names the version of the configuration or the policy, and a client that is still there repeats it if another change came first. A clear, and a review with no `check`, are sent once, so neither succeeds while a copy is loose. They fail, and don't move on, if their machine dies in mid-request.

Sending every setter once was tried first. It gave up failing over, and a request that had failed could still undo a later one.

**Left.** A clear or an unchecked review that has failed may still be carried out when its machine wakes, as its error says. So may an edit that has failed, if all that came after it changed nothing, and any request of a program that names no state.

**Test.** `TestAnOffsetThatWasGivenUpOnDoesNotUndoALaterOne`, `TestAnEditThatWasGivenUpOnIsRefusedAfterALaterOne` and `TestNoClearOrReviewSucceedsWhileAnotherMachineHasACopy`.
