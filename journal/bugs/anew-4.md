# anew-4: a title with UTC in it silently overrides `--zone`

**Found by** an independent test of the latest fixes. Under `# Time zone: CET (UTC+01:00)`, July's times were stored an hour late.

**Cause.** The fix of [peers-24](peers-24.md) took any offset in a title for that of the whole year.

**Fix.** An offset beside other words leaves summer time to `--zone`. That went too far: see [plug-9](plug-9.md).

**Test.** "a zone's winter offset" in `trend/scada/scada_test.go`.

**Cost.** None.
