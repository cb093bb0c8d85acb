# pry-back: records are partial when an import gives sensors their first ids again

**Found by** an independent test of the latest fixes, as a lead.

**How it showed.** Twin sensors got the same data, and only one of each pair got new ids. Records across the last import lacked a moment, and some waited for minutes. A rolling mean's alert had a wrong value, and did not clear for the 2 s that its twin's did, so the next fault had none of its own.

**Cause.** Besides [pry-10](pry-10.md), [pry-13](pry-13.md), [pry-gap](pry-gap.md) and [to-and-fro](to-and-fro.md), three:

- The first id's channel had gone on. Its feed was still waiting for samples that had gone to the second id, and pushed that time as a hole. Only a read knows of earlier ids.
- An id that came back got no value if its gateway was cut off just then.
- Nor did it get one if it had changed before the bequest.

**Fix.** An id that comes back gets a new channel. It inherits its value unless that was in doubt, and the notices that come with it tell of any pause.

**Test.** The three `TestAnIDThatComesBack` tests in `internal/edge/source`. The script that found it has no hole, also with an edge killed across two imports.
