# audit-9104: a gated alert is 0.3 s late in its episode after a blackout

**Found by** the audit, in one of three runs of seed 9104, on three shared cores.

**How it showed.** Two seconds after a blackout, an OPC UA turbine's gated alert had the time and value of a sample 0.3 s into its episode.

**Open.** By reading, a new connection vouches for its switches only from its takeover, which can follow its first samples. That has not been confirmed, and no fix has been tried.
