# time-2: a clock that was an hour slow hid a fault from a new rule

**Found by** judging stories by true times, and shown on real processes.

**Cause.** Its samples kept their stamps, which lay before the rule began.

**Fix.** A live source that is over 10 minutes late is placed by arrival, unless an admin has set an offset of 0 ([dating](../dating.md)).

**Tests.** `TestNewRuleOnAClockThatIsAnHourSlow`, `TestAClockThatIsFarBehindIsPlacedByArrival` and `TestAnAdminsZeroHasLateStampsBelieved`.
