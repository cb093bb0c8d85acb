# field-1: a node's failure is dated at its last change

**Found by** an independent test of gateways as sites have them.

**How it showed.** Telegraf sends a failed node with its last value and that value's time. The sensor counted as bad since its last change, so a true, confirmed alert was withdrawn.
A return with the same time then erased the failure. Sparkplug's quality 500 and Kepware's `"q":false` did the same.

**Cause.** Samples with one time were laid 1 ns apart, whenever they came.

**Fix.** Such a report is served at the time when it came, with an offset (`series/quality.go`). In a backlog, the edge that takes it logs when its source gave it out (`field/sent.go`). See [a change of quality](../a-change-of-quality.md).

**Tests.** `TestAFailureAndAReturnThatKeepTheValuesTimeCountFromWhenTheyCame` plays five stories in six ways of delivery, and `TestAChangeOfQualityThatKeepsItsValuesTimeCountsFromWhenItCame` the three formats of MQTT.
The properties of package `series` draw such stories too.

**Not checked.** Telegraf itself, of which neither Debian nor conda-forge had a build. Its source was read.
