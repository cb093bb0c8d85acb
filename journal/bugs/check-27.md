# check-27: the new command can't acknowledge or clear at a machine of 0.2.0

**Found by** an independent test of the fixes: `alerts ack` and `alerts clear` failed with `unknown field "key"` during an upgrade.

**Cause.** The fixes of page-5 and api-3 made the client put new fields in every such request, and in an offset's. Release 0.2.0 refuses fields that it doesn't know.

**Fix.** The client sends them as headers. An older machine passes over those, and so takes the request without its guard.

**Test.** `TestActionsAndOffsetsHaveOnlyFieldsThatOlderMachinesKnow`.
