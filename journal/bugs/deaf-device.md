# deaf-device: a Modbus device that hangs up on one block, and is then deaf, has its later blocks starved

**Found by** two independent tests of the fixes to readers. It shows on 72f570da too.

**How it shows.** The device hangs up on a request for one block of registers, and on every request for 150 ms after that. The blocks that come later in each poll are not read, so their alerts are missed and their silences ring.
A device that hangs up often has also had two provisional alerts of one hold, for up to 55 s, until one was withdrawn.

**Open.** Neither was traced. No fix was tried, and they have no test.
