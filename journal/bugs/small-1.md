# small-1: OPC UA's good quality was read as bad, and one controller could stop Telegraf

**Found by** a pilot with Telegraf.

**Cause.** The number 0 is good in OPC UA, and bad in OPC Classic and Sparkplug. We took it for bad everywhere, which blinded rules. And by default Telegraf exits if a subscription can't connect at its start.

**Fix.** On line protocol and JSON, 0 is good unless that gateway has sent the edge another of OPC Classic's numbers. The manual's settings have `connect_fail_behavior = "retry"`.

**Cost.** If a Classic gateway's first quality at an edge is 0, it passes for good. The changelog says to send `bad`.

**Test.** `TestQualityZeroIsGoodUnlessItsGatewaySpeaksOPCClassic`.
