# api-7: a steady reader of a long download is cut off

**Found by** an independent test of what leaves the system: at 2 MB/s, an hour of one sensor always broke off after 34 s.

**Cause.** A sensor's text was one write, with one limit of 30 s.

**Fix.** Every answer renews that limit each 128 KiB. Exports had their own copy of this, which is gone.

**Test.** `TestALongSensorIsSentInSmallParts`.
