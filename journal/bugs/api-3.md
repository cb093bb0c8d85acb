# api-3: a change that the client gave up on is carried out over a later one

**Found by** an independent test of what leaves the system: an offset that had been set through a second edge, and then taken back, came back when the first edge woke.

**Cause.** The client took any request that is harmless twice in a row to be safe on a second machine, while the first still had its copy.

**Fix.** A change names the state that its sender saw, which costs the client a request first. An offset names the admin's offset that it replaces, and the ledger checks that. A change of rules, the catalogue, people or retention names the version of the configuration or the policy, and a client that is still there repeats it if another change came first. A clear, and a review with no `check`, are sent once, so neither succeeds while a copy is loose. They fail, and don't move on, if their machine dies in mid-request.

Sending every setter once was tried first. It gave up failing over, and a request that had failed could still undo a later one.

That left a clear, an unchecked review, and an edit with no later change, to be carried out when their machine woke. So the client now sends a change's body only once the machine asks for it (`Expect: 100-continue`), and gives a body to those that had none. A machine that was frozen wakes to half a request, and drops it. If the body was never asked for, the client knows that nothing was done, and moves on to the next machine. That costs a round trip.

Browsers can't hold a body back, and curl doesn't. But a machine that wakes has their hang-up too, right behind the request. net/http reads that a moment after it has begun the handler, and so lost the race about one time in five. Before a change, the machine now asks the kernel whether the connection has ended. Over HTTP/2, where one request is cancelled by a frame, it waits until the server has read all that has come. That costs a system call for each read.

A hang-up can be lost with the network. So the pages also name a time, by the machine's own clock, after which their change must not be begun.

**Not taken.** Refusing all changes for a moment after a stall. That guesses, and would refuse wanted ones on a busy machine.

**What can't be mended.** If a machine freezes after it has begun a change, no client can tell whether that was made, since it looks just like a lost answer. The client and the pages then say that it may have been, and report no failure.

**Tests.** `TestAFrozenMachineDoesNotCarryOutWhatWasGivenUp`, `TestAnOffsetThatWasGivenUpOnDoesNotUndoALaterOne`, `TestAnEditThatWasGivenUpOnIsRefusedAfterALaterOne`, `TestNoClearOrReviewSucceedsWhileAnotherMachineHasACopy` and `TestAChangeIsNotBegunAfterItsDeadline`.
Without the look at the socket, `TestAPlainRequestThatWasGivenUpIsNotCarriedOut` failed 20 of 20 runs, and `TestARequestThatWasCancelledOverHTTP2IsNotCarriedOut` 18. The pages' deadline is in `pages/test/handling.test.js`.
