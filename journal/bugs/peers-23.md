# peers-23: a file with a sensor in each line is refused at its first weekend

An independent test with other makers' files and programs found it. It stopped at Saturday 00:00, as if the clocks had gone back.

**Cause.** There was a clock for each turbine, so a second sensor's line looked like a repeated hour.

**Fix.** There is one for each farm, turbine and sensor.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.
