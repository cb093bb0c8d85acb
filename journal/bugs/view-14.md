# view-14: a person's dialog closes as if it had saved the role that it showed

A test of the pages of 0.5.0 in a browser found it. Another admin had changed the role meanwhile, and that stayed.

**Cause.** The dialog sent only what was edited, and never looked at the rest.

**Fix.** It reads the person again before it saves, and asks whose change stands. `Windsnap-Seen` guards the time between the look and the save.

**Test.** In `pages/test/unsaid.test.js`, "a person's dialog says that somebody else has changed them".
