# seed-23700004: a record lists no gap in a step of 164 ms at 10 Hz

**Found by** a sweep of 500 new seeds on f8c219e7.

**It showed** in a partial record, for an MQTT gateway. It may be what [seed-23500045](seed-23500045.md) left.

**State.** Open, and not diagnosed.
