# seen-1: a farm that fell silent a second time looked well

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** after a pause of the gateways, 30 s of samples, and another pause: "No active alerts", and no bar.

**Cause.** An edge took its longest pause for the gateways' usual pace, for ten times that pause's length.

**Fix.** A pause counts for four rounds of 3 s, or of one message if those are slower. That alone would have made slow gateways that send in turn look like an outage, so an edge no longer learns a pace of its own: all is silent when nothing has come though some group was due.

**Test.** `TestASecondOutageShowsAsSoonAsTheFirst` and `TestSlowGatewaysThatSendInTurnAreNoOutage` in `edge/source`.
