# peers-20: A file with a sensor in each line loses its units and qualities

**Found by** an independent test of the product against other makers' programs.

- **What happens.** 1.5 under `mean (MW)`, or beside `units`, is stored as 1.5 kW. An oil temp of 850 with the quality Bad is stored. No column is listed.
- **Cause.** `trend/scada/headings.go`: `readHeading` checks units, and fills `LeftOut`, only for wide files. Nothing reads qualities.
- **Right.** Do both for every file, and heed qualities as `replay` does.

**Open.** No fix is in force.
