# verge-6: two edges stay apart while only one of their connections is stuck

**Found by** an engineer who traced [stale-away](stale-away.md) in the simulation.

**Cause.** An edge dialled again only a peer that it did not hear. If its own connection was stuck, as when a firewall has forgotten it, it heard the peer and waited for TCP.

**Fix.** It also dials again every 5 s while that peer says that it doesn't hear it. The ledger's connections were not looked at.

**Test.** `TestAnEdgeThatIsHeardAndDoesNotHearIsDialledAgain`.
