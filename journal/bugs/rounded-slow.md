# rounded-slow: rounded times in slow messages are moved, doubled or left out

**Found by** seed 87500002, with `-draw line,mqtt,sparkplug,switches,faults`. It fails with one connection too, so it is not a twin's fault.

**What happens.** An MQTT gateway rounds a 10 Hz sensor's times down to seconds, and sends every 5 s. Records then lack an acknowledged sample and don't list it, have one twice, or call one `unverified`.

**Cause.** Not traced. A message ends in the middle of a second, so the next brings other values for a filled time, 5 s late. Dating probably takes that for a clock's step back.

**Also.** Seed 87500004 fails "promise 8, unjudged" by a span that starts at a rounded time. That may be the check's fault.

**Test.** `TestKnownRoundedTimesInSlowMessages`.
