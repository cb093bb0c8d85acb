# hang-ups-vouch: a Modbus switch keeps its value for 3 s after its device has gone

**Found by** an independent test of the readers, as a lead.

**How it showed.** A controller took connections and dropped them at once. Its switches' gaps began 3 s after that, so records had old values with no mark, though the switches had changed.

**Cause.** A poller that may only have been crowded out tries again for 3 s. It did so by putting the block's poll off, and a message's span reaches to the next poll that is due. So its empty messages said that every value still held.

**The same elsewhere.** A connection's first span began when it was made, though a device may take 9 s to wake. Other edges took that time for read. With the fix of [lone-marks](lone-marks.md), that voided a true doubt of 4 s.

The finder's script then showed a third. A missed poll's loss is dated at the last poll, which may be a second old. A takeover in that second vouched for the value, and so ended the loss before the device had gone.

**Fix.** The block stays due while it is tried again, and the first span begins with the first request that is answered. A reader that has vouched since a sensor's last poll repeats its loss after that.

With its tolerance cut from 3.3 s to 1.4 s, that script had five of twelve switches wrong, and then one, for 0.3 s. That is [early-regain](early-regain.md).

**Tests.** `TestNoMessageVouchesForATimeInWhichTheDeviceGaveNothing` and `TestAMissedPollIsALossThoughItsReaderHasVouchedSinceTheLast`.
