# rounded-twice: a twin's rounded samples count twice after a step back

**Found by** seed 87500103, with `-draw line,mqtt,sparkplug,clocks`. It is what is left of [rounded-slow](rounded-slow.md).

**What happens.** 14 samples of the second after a step back of an hour are at the farm twice.

**Cause.** Not traced, so it is not known to be a limit.

The same line of the known issues has what [rounded-slow](rounded-slow.md) leaves by reading, with no test: sensors of over 500 Hz, a copy that is heard, and a second that the next overtakes.

**Test.** That seed.
