# caveat-24: an import that adds a node loses a moment of the others

**Found by** an independent run of the manual's stated limits.

**It showed** as gaps of up to 0.55 s, which blamed the source.

**Cause.** Both edges hung up at once.

**Fix.** The writer's old connection goes on with the unchanged sensors until a new one writes. That takes a third session for a moment.
At first both wrote under one session's number, and on a server that stamps each reading their overlap was listed as a clock's step.

**Test.** `TestAnImportThatAddsASensorLeavesNoGapInTheOthers` in `edge/ingest/direct`.
