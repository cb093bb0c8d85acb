# peers-22: A `--column` that matches nothing is ignored

**Found by** an independent test of the product against other makers' programs.

- **What happens.** `--column 'Power (kW)='` leaves nothing out, and that column is stored. That is the heading as the messages print it. So the advice to leave out `Power factor (cosphi)` fails too, if it is followed to the letter.
- **Cause.** `trend/scada/headings.go`: `rename` goes by the exact name without its unit.
- **Right.** Match the whole heading too, and refuse an option that matches none.

**Open.** No fix is in force.
