# caveat-24: an import that adds a node loses a moment of the others

**Found by** an independent run of the manual's stated limits.

**It showed** as gaps of up to 0.55 s, which blamed the source.

**Cause.** Both edges hung up at once.

**Fix.** The writer's old connection goes on with the unchanged sensors until a new one writes.
At first both wrote under one session's number, and on a server that stamps each reading their overlap was listed as a clock's step.

Gaps of 0.1 s stayed. A timer inside node-opcua showed that the server itself stands still for 30 to 60 ms at a time while sessions open and close, even with no security.
So the new connection now takes over the old one's subscription, adds and deletes items, and passes the readings on to the old one while that lasts.

**Test.** `TestNodeOPCUA/an_import_needs_no_new_session` in `edge/ingest/opcua`, and `TestAnImportThatAddsASensorLeavesNoGapInTheOthers` in `edge/ingest/direct`.
