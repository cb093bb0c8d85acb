# pry-back: records are partial when a third import gives sensors their first ids again

**Found by** an independent test of the latest fixes, as a lead.

**How it showed.** Twin sensors got the same data, and only one of each pair got new ids. In three runs, records across the last import lacked a moment, and some waited for minutes. In one, a rolling mean's alert did not clear for the 2 s that its twin's did, so the next fault had none of its own.

**Cause.** Not traced. [pry-13](pry-13.md) and [pry-gap](pry-gap.md) were two of its causes.

**Fix.** None yet.

**Test.** `known/cases/wire/third_import_goes_back.py` is expected to fail.
