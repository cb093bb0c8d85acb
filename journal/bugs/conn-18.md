# conn-18: one `nan` drops every other sensor in its line or record

**Found by** an independent test of the clients and connectors.

**How it showed.** The other samples were lost, and the answer counted one refusal.

**Cause.** Neither format has a word for it, so it was a syntax error of the whole.

**Fix.** It is refused like text, for its own sensor alone.

**Tests.** `TestAValueThatIsNotFiniteCostsNoOtherField` and `TestAValueThatIsNotFiniteCostsNoOther`.
