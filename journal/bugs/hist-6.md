# hist-6: an import that makes a gateway slower than 0.5 Hz blinds its switches

**Found by** an independent check of clients' records against the promises.

**It showed** when a catalogue's 1 Hz was put right to 0.4 Hz. The gateway's door was then unknown, a gated alert was missed, and `silent` rang.

**Cause.** A `Follow` notice says that a value holds only while its gateway's periodic samples come. After the import those are too slow to count as signs of life, and nothing ends the notice.
The value is known again at a change that comes over 2 minutes after the import.

**State.** Open, and not tried. It needs a notice that ends `Follow`, which carries must keep too.

**Test.** `known/cases/slower_rate_blinds_a_switch.py`, which is expected to fail.
