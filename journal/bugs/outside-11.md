# outside-11: a template's member that leaves its type to the definition loses its sign

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** An Int16 member's -3 was read as a good 4294967293, and raised a false alert.

**Cause.** Nothing was kept of definitions, and a whole number with no type was read as unsigned.

**Fix.** A member has its definition's type, which is also parked with its birth and kept in its roster (`mqtt/types.go`). With no type at all, a value is refused if its highest bit is the sign of 8, 16 or 32 bits, or for a member of 32.

**Tests.** `TestATemplatesMemberHasTheTypeOfItsDefinition` and `TestAWholeNumberWithNoTypeIsRefusedIfItMayBeNegative` failed before.

**What failed.** An independent test of the fix found a member's 130 refused where the edge had no definitions: for a DBIRTH after a move, and after an upgrade. The ledger now has them too, and a member's smaller values are read as before (`TestAMembersUsualValueIsReadThoughItsDefinitionIsNotKnown`).

**Cost.** A birth that gives no type at all, against the standard, has values such as 200 refused, with the reason.
