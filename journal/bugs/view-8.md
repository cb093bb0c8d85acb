# view-8: New rule takes over a draft

A test of the pages of 0.5.0 in a browser found it. Starting another rule removed the draft, and gave the new rule its name.

**Cause.** All new rules share an address, which opened the latest draft.

**Fix.** A page's address names its draft, and a new rule opens no other.

**Test.** In `pages/test/unsaid.test.js`, "New rule is empty, and leaves a draft alone".
