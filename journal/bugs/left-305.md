# left-305: An unreadable MQTT message leaves an old value in a complete record

**Found by** an independent test of what earlier fixes had left.

**How it showed.** A change was cut short before the sensor's name ended, and got a PUBACK. The record was complete, and sure of the old value.

**Cause.** A refusal was logged only for the sensors whose names could be made out.

**Fix.** A JSON message or a line that is cut short, or is too large, leaves all its gateway's values of that turbine unsure as `message_unread`, until they are reported. It shares its mechanism with [caveat-8](caveat-8.md).

**Tests.** `TestAMessageWhoseSensorsCannotBeMadeOutLeavesValuesUnsure` and `TestALineThatIsCutShortLeavesItsGatewaysValuesUnsure`.

**Cost.** A new notice in the log. A report that is read together with the broken message doesn't end the doubt.

**Not chosen.** Making them unknown: one broken message of vibration would stop every gated rule of the turbine.
