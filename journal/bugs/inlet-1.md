# inlet-1: a fast clock and over 64 switches have a turbine's alerts withdrawn and raised again for minutes

**Found by** an independent test of the clients and connectors.

**How it showed.** Five faults gave 22 to 66 alerts.

**Cause.** Each steady switch's old time was taken for the present, so each got a clock of its own. The ledger kept 64, and dropped those in force. Each look put them back, and dropped others.

**Fix.** One message's changes have one offset, by the newest of them, at the taker and in the look. A full list joins clocks with one offset, or drops one that is no sensor's last. That is behind `Clock.Spares`, so earlier entries replay as they did.

**Test.** `TestManySwitchesOfAFastClockHaveOneOffset`.

**Cost.** A turbine can have up to 4,096 clocks. Two devices with different fast clocks that change in one message need source tags.

**Not chosen.** Giving a switch the offset of its gateway's periodic samples at once. A gateway may relay several clocks.
