# seed-23700004: a record lists no gap in a step of 164 ms at 10 Hz

**Found by** a sweep of 500 new seeds on f8c219e7.

**It showed** for an MQTT gateway that sends no times. Its edge was killed before it answered. It sent that message again to the next edge, 164 ms after the first time, and dropped the sample that was due meanwhile.

**Cause.** The next step was 36 ms, so headquarters took the resend for the lost sample, held up. A first guess, that it was what [seed-23500045](seed-23500045.md) left, was wrong.

| Option | Why |
|---|---|
| List each long step between arrivals | Not chosen. Every such gateway with 50 ms of jitter would have only partial records |
| List it if the value is the same | Not chosen. The same, since every turbine has steady values |
| List it if the value is the same, and came to another edge or process | Chosen. Only the farm knows both, so it makes the hole |

A steady value that was only held up by a change of edge now has a gap too. Its words hold there: the farm had nothing of that time.

**Two worlds.** A resend still passes for a new sample if it goes to the same process, or is of a steady value from a gateway that changes edge at each message.
A new sample of the same value that was held up gives the same bytes at the same moments. The record says what is true in both: its timing is `arrival`, by which some samples may be resends,
and the stream is `checked_by_timing`, by which a lost sample could hide.

**Tests.** `TestAResendWithNoTimeStandsInForNoLostSample`, and `TestAStreamWithNoNumbersSaysThatALossCouldHide`.
