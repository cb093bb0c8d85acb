# peers-21: Rows overwrite each other, and all count as imported

**Found by** an independent test of the product against other makers' programs.

- **What happens.** With `Station` before `Turbine`, three turbines' values go to turbine 1, and the last stays. `Turbine` is listed as "naming no sensor". A real day of La Haute Borne has its spring hour twice: "Imported 2,016 values", 1,932 are stored, and 77 different ones are gone.
- **Cause.** `trend/scada/headings.go`: `readHeadings` takes the first heading that fits. `cli/trends.go`: `check` looks for no repeats.
- **Right.** Refuse two values for one place, or say how many there are. Prefer `turbine`, or refuse two such columns.

**Open.** No fix is in force.
