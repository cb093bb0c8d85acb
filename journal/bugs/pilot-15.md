# pilot-15: For a rate in a unit that it doesn't know, the checker advises the same number in another unit

**Found by** an independent test of the product as a site would first use it.

- **Steps:** `... rate of change over 1s | critical if below -500 mHz/s`, or `-1 MW/10min` on power.
- **Got:** "Each second or each minute? Write '-500 Hz/s' or '-500 Hz/min'", and "'-1 kW/min'".
- **Cause:** `convert` in internal/rule/lang/numbers.go speaks before the unread word after the number is noticed.
- **Elsewhere:** Units ignore capitals. `500 mΩ` on a sensor in MΩ is `ok`, as 500 MΩ, with no note.

**Open.** No fix has been tried.
