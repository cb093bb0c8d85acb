# renamed-token: a gateway's token that a farm had given back was removed on the next farm's word

**Found by** an independent test of the operator's tools, from reading.

**Cause.** A token comes back under another name if its own has been used again. The next farm's list lacked that name.

**Fix.** A gateway is looked up by its token first.

**Test.** `TestAGatewaysTokenThatCameBackUnderAnotherNameStays` in `internal/hq`.
