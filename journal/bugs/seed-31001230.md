# seed-31001230: a record waits for good for a late change

**Found by** a sweep of the simulation, in one order of goroutines. It showed again at 8cc0253f, with order 0.

**It showed** as an open `not_arrived` for 3 s of a switch. Later samples restated a change that the earlier piece lacked, and that piece was never sent again.

**Cause.** The change came 3 s late, during a carry. The carry was dated from before it and repeated it, so the change passed for a resend, and was not listed as late.

**Fix.** 407690fd had already mended that for a doubt (`WithoutCarriesOf`). With that commit alone added, the failing run passes. So do 140 orders of the seed on later code.
