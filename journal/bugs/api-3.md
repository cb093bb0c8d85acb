# api-3: a change that the client gave up on is carried out over a later one

**Found by** an independent test of what leaves the system: an offset that had been set through a second edge, and then taken back, came back when the first edge woke.

**Cause.** The client took any request that is harmless twice in a row to be safe on a second machine, while the first still had its copy.

**Fix.** An offset names the admin's offset that it replaces, and the ledger checks that. The client reads it first, which costs a request. Other setters that name no version (rules, reviews, people, the catalogue, retention and clears) are sent once, to a machine that has just said that it is ready. So none succeeds while a copy is loose. The cost is that they fail, and don't move on, if their machine dies in mid-request.

**Left.** Such a failed request may still be carried out when its machine wakes, as its error says. A rule's `version` and a review's `check` prevent that. People, the catalogue and retention have no such field.

**Test.** `TestAnOffsetThatWasGivenUpOnDoesNotUndoALaterOne` and `TestNoSetterSucceedsWhileAnotherMachineHasACopy`.
