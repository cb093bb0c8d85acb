# straggling-change: a switch kept its old value if it changed just as an import gave it a new id

**Found by** a reading of the bequest, while tracing [pry-back](pry-back.md).

**How it showed.** In a unit test, the new id restated 7 for good after a change to 8. It was not seen on real processes.

**Cause.** A taker hears of an import a moment late, and until then logs the old id alone. Only periodic samples were passed on. A change reached the new id only if it came before the bequest.

**Fix.** Changes are stragglers too, whatever their times.

**Test.** `TestANewIDGetsAChangeThatCameUnderTheOldOne` in `internal/edge/source`.
