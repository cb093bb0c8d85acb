# pilot-7: The grid report gives an all-clear for a turbine with only bad samples

**Found by** an independent test of the product as a site would first use it.

- **Steps:** A turbine's meter drops out with the dip. For 20 s its gateway sends the last values as `bad`, as Telegraf does.
- **Expected:** `not known`, or a note. **Got:** 0 dips, `kept producing`, and no note.
- **Control:** It sends nothing for those 20 s.
- **Cause:** `read` in internal/web/grid/read.go drops bad samples. `annotate` still calls the stream whole.

**Open.** No fix is in force.
