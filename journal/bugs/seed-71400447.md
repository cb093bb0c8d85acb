# seed-71400447: a clock that was put right in an outage kept its old offset, and a resend was kept twice

**Found by** a sweep of the simulation. A Sparkplug gateway was 60 s fast, and for 90 s got only its births through. Its clock was put right in that time.

| Cause | Fix |
|---|---|
| The backlog left out each sample that a birth had stated. Two births had one stamp, and the second run's chain took the first run's. That lay in the future, so the whole chain got the fast offset, live samples too | A chain follows its own message across one missing sample for which several pieces contend (`bridge`) |
| A birth that fitted nowhere took the offset of what was live before | It takes the one under which it came on time |
| One message had a resend of the first run beside the second run. One sensor had a gap in the second, so its resend passed for new samples with equal values | Repeats whose value changes four times are a resend, whatever the message has (`endOfEchoes`) |

Without the first fix, 60 of 300 drawn outages misdated something.

**Tests.** `TestSamplesThatWereStatedInAnOutageDoNotCrossItsRuns` and `TestAResendBesideASecondRunKeepsItsTime`.

**What failed.** The third fix first took any repeats that follow on. A second run's sample with the first run's value was then lost, if it came just after a resend (62004019). The originals must now be of one run: `TestATwinThatFollowsAResendIsKept`.
