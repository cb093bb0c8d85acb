# rounded-twice: a twin's rounded samples count twice after a step back

**Found by** seed 87500103, with `-draw line,mqtt,sparkplug,clocks`. It is what is left of [rounded-slow](rounded-slow.md).

**What happens.** 14 samples of the second after a step back of an hour are at the farm twice.

**Cause.** Not traced, so it is not known to be a limit.

**Test.** That seed.
