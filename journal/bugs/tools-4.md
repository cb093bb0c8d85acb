# tools-4: undoing an import brings back a switch's old value

**Found by** an independent test of the operator's tools.

**It showed** when an import gave a door a new id, the door shut, and the earlier sheet or a backup was put back. A confirmed alert said that it was open.

**Cause.** The old id came back into use, with the last value that had been logged under it.

**Fix.** That of [tools-2](tools-2.md): a value ends when its id leaves its turbine.

**Test.** `TestASwitchIsUnknownAfterAnImportThatLeftItOut`.
