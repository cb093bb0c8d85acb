# history-before-birth: a Sparkplug birth is held against a value that history has replaced

**Found by** the audit, `-seed 9100037 -story crawl`. A node's edge crawled, so it sent its door's change late, flagged as historical. The edge then asked for a birth. Eight records stayed partial, with the door unknown for the 146 ms before that.

**Cause.** A birth with another value than the node's last shows that a change was lost. That last value ignored all history. So a birth with the true value passed for a loss. The other way round, a birth that went back to the older value hid a real loss, and the switch was not unknown.

**Fix.** History counts if its timestamp is later than that of the last value.

**Test.** `TestABirthIsHeldAgainstTheLatestValueThoughThatCameAsHistory` failed both ways without it.
