# plug-9: a title that plainly says UTC loses to `--zone`

**Found by** an independent test of imports. `(UTC) Coordinated Universal Time` with `--zone Europe/Berlin` was stored two hours early. In a heading, `CET (UTC+01:00)` still overrode the zone.

**Cause.** The fix of [anew-4](anew-4.md) let any word void a title's offset, and left headings alone. Like the fix before it, it chose a side in silence.

**Fix.** `--zone` fills in the seasons only if it has the file's offset in one of them, and is otherwise refused. Words such as "no daylight saving" fix the offset. Headings go the same way.

**Test.** `TestAZoneThatNeverHasTheFilesOffsetIsRefused`, and three files in the table above it.

**Cost.** A title such as `local (not UTC)` must be corrected before its file is imported.
