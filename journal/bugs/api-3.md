# api-3: a change that the client gave up on is carried out over a later one

**Found by** an independent test of what leaves the system: an offset that had been set through a second edge, and then taken back, came back when the first edge woke.

**Cause.** The client took any request that is harmless twice in a row to be safe on a second machine, while the first still had its copy.

**Fix.** A change names the state that its sender saw, which costs the client a request first. An offset names the admin's offset that it replaces, and the ledger checks that. A change of rules, the catalogue, people or retention names the version of the configuration or the policy, and a client that is still there repeats it if another change came first. A clear, and a review with no `check`, are sent once, so neither succeeds while a copy is loose. They fail, and don't move on, if their machine dies in mid-request.

Sending every setter once was tried first. It gave up failing over, and a request that had failed could still undo a later one.

That left a clear, an unchecked review, and an edit with no later change, to be carried out when their machine woke. So the client now sends a change's body only once the machine asks for it (`Expect: 100-continue`), and gives a body to those that had none. A machine that was frozen wakes to half a request, and drops it. If the body was never asked for, the client knows that nothing was done, and moves on to the next machine. That costs a round trip.

**What can't be mended.** If a machine freezes in the moment between reading the body and answering, no client can tell whether the change was made, since that looks just like a lost answer. The error then says that it may still take effect. Browsers can't hold a body back, and other programs must ask for it themselves. `known/cases/frozen_machine_carries_out_a_plain_request.py` is an expected failure.

**Tests.** `TestAFrozenMachineDoesNotCarryOutWhatWasGivenUp`, `TestAnOffsetThatWasGivenUpOnDoesNotUndoALaterOne`, `TestAnEditThatWasGivenUpOnIsRefusedAfterALaterOne` and `TestNoClearOrReviewSucceedsWhileAnotherMachineHasACopy`.
