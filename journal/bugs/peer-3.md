# peer-3: `only while running` went by an oil pump

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** on a site whose `turbine state` lacks that word, and whose oil pump has it. Nothing named the pump, and a producing turbine's fault was missed.

**Cause.** A bare state goes by any sensor that has the word.

**Fix.** The editor asks if the turbine has a state of its own that lacks the word. Otherwise a note names the sensor, unless it is the turbine state.

**Test.** `TestAStateThatGoesByAnotherSensorNamesIt`.
