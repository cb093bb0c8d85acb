# K3: one run of `blackout` said that 594,072 samples had not arrived

**Found by** the authors' measurements, on a host that was short of processors.

**Cause,** as far as is known. That build's test bed ended the run before the record's last revision, and has since been changed. The record said `not_arrived`, which is open, and not that the samples were lost.

**What was tried.** The same seed, 118274422, was played again at the small size, on a host with several times more work than processors. It compared 4,543,574 saved samples with those sent, and had no violation. Another seed had none at full size. This seed has not been played again at full size, so the cause is likely and not proved.
