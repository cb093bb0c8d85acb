# rollout-3: an upgraded edge died when its messages couldn't be written

An independent test of the operator's tools found it, with standard error in a file on a full disk.

**Cause.** One failed write ended the launcher's copying and closed the child's pipe. The child died of SIGPIPE at its next line.

**Fix.** The launcher drops what it can't write, and reads on.

**Test.** `TestAProgramOutlivesAnOutputThatFails`.

**Cost.** The launcher is the installed program, so an edge has this fix only once 0.7.0 is installed at its site.
