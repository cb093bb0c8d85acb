# peers-25: `Power (avg)`, `Power (min)` and `Power (max)` name no sensor

**Found by** an independent test of the product against other makers' programs.

- **What happens.** The file is refused. Beside other sensors, the three are listed and left out. `Power [kW] avg` is refused too.
- **Cause.** `base/csvfile/layout.go`: `columns` puts the brackets back into names that repeat, so `readHeading` finds no sensor for its case of brackets.
- **Right.** Import them.

**Open.** No fix is in force.
