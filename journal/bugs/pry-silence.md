# pry-silence: a new id starts a sensor's silence afresh

**Found by** an independent test of the latest fixes, as a lead.

**How it showed.** A gateway was silent for 30 s, and an import gave its sensor a new id half way through. `silent for 20s` raised nothing.

**Cause.** `State.WatchedSince` goes by ids, so the sensor counts as one that the import has added.

**Fix.** None yet. It should follow the sensor's earlier ids, as reads do.

**Test.** `known/cases/wire/new_id_restarts_silence.py` is expected to fail.
