# peers-8: One array stops the whole turbine, and browsing

**Found by** an independent test of the product against other makers' programs.

- **What happens.** With an array of 65,536 or a matrix of 0 by 0 in the sheet, no sensor is read. With such an array anywhere on the server, `catalog browse` fails, and wrongly says that "the server answers BadEncodingLimitsExceeded". node-opcua showed both, for the long array.
- **Cause.** gopcua's `Variant.Decode` refuses them. `edge/ingest/opcua/notification.go`: `addChanges` then gives up the subscription. `browse.go`: `describe` reads every variable's value.
- **Right.** Step over an array, and mark it bad. In browsing, read ValueRank first.

**Open.** No fix is in force.
