# screen-15: an import stores placeholders

An independent test of the pages in a browser found it. -9999 made a two-hour mean of -2471 °C.

**Cause.** Nothing held values against the sensor's range, or a minimum against its maximum.

**Fix.** A file's impossible values are left out and counted, and the API refuses them.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.

Real sensors read a little beyond their range, and their exports must import again, so a tenth of the range is allowed. A sensor with no range can't be checked.
