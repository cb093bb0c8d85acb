# vouch-again: a connection that outlasts its edge's absence makes any doubted value good again

**Found by** reading the code, after [last-1](last-1.md), and then by an independent test of the core.

**It showed** as a false gated alert. A value that a JSON will stands for was in doubt from an import, a dropped name, lost copies or another gateway's lost change. Its edge left the view and returned, and at the connection's next packet the value was good, though nobody had reported it.

**Cause.** The edge ended the doubt that its own absence had brought with a plain `Affirm`, which ends every doubt before it.

**Fix.** That notice is now `Resumed`, and ends only the doubts about its own gateway's connections. So a carry keeps the last doubt of each gateway, where it kept only the last of all.

**Tests.** `TestAConnectionThatOutlastsItsEdgesAbsenceEndsNoOtherDoubt`. The properties of `internal/edge/series` draw such notices. The script that found it passes.
