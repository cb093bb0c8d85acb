# peers-23: A file with a sensor in each line is refused at its first weekend

**Found by** an independent test of the product against other makers' programs.

- **What happens.** A week of June in order of time stops at Saturday 00:00, with "if the clocks went back that night". With `--zone`, autumn's 01:00 is refused as well.
- **Cause.** `trend/scada/scada.go`: `place` has a clock for each turbine, so the second sensor's line looks like a repeated hour to `base/csvfile/zone.go`: `clocksWentBack`.
- **Right.** A clock for each farm, turbine and sensor.

**Open.** No fix is in force.
