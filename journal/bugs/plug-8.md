# plug-8: after a rename, a change of unit gave the Go client no error

**Found by** an independent test of the clients and connectors.

**How it showed.** `Add` gave nil, and the sensor's samples were dropped.

**Cause.** The client looked for the sensor's new id by its first name alone.

**Fix.** It follows renames, and looks by every name and tag.

**Test.** `TestAChangeOfUnitIsToldAfterARenameToo`.
