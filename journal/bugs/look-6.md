# look-6: Events showed a search that it had not run

An independent test of the pages of 0.6.0 in a browser found it.

**Cause.** Choosing a turbine searched by the address, and left a typed code in its box.

**Fix.** Every search takes in all of the form. "Why didn't it fire?" likewise drops its answer when another turbine is chosen.

**Test.** `pages/test/slips.test.js`.
