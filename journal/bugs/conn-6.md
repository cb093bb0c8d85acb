# conn-6: a gap in Sparkplug's `seq` is dated by arrival

**Found by** an independent test of the clients and connectors.

**How it showed.** A queue held a node's messages for 50 s, and lost a door's opening. The record stayed complete, with the door shut.

**Cause.** The loss was dated at the arrival of the message before it, which was after the window. And at headquarters, a later gap never displaced restated rows.

**Fix.** The loss is also logged at that message's source time. A doubted gap in a higher edition withdraws restated rows.

**Tests.** The row "a delayed one" of `TestALostMessageIsAHoleFromTheOneBefore`.
