# screen-27: two receivers on one host look alike

An independent test of the pages in a browser found it. The dialog that removes one named an id that no row showed.

**Cause.** The row had only the format and host.

**Fix.** It shows the id.

**Test.** `a receiver shows its id, and no success from before a failure`.
