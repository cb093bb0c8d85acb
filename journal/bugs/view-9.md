# view-9: Keep mine undoes a limit that it never touched

A test of the pages of 0.5.0 in a browser found it. One person changed only a name, and saved the old text over another's new limit.

**Cause.** A draft has the whole text, changed or not.

**Fix.** Keep mine takes theirs for each part that is as the draft began, and says which it replaces.

**Test.** In `pages/test/unsaid.test.js`, "keeping a new name keeps somebody else's new limit".
