# shown-1: `except turbine 3 farm 1` leaves out all of farm 1

**Found by** an independent trial of the pages and clients.

**It showed** as a rule that started with no question, and missed every alert of that farm. The advice in another question led to the same mistake.

**Cause.** A farm binds to the turbines before it only after a word such as "of". With none, it was a second place, and places add up.

**Fix.** A farm that follows turbines which have none of their own is questioned, as is a whole farm after some of its turbines. Binding it silently would have changed what existing rules mean.

**Test.** `TestCases`, under "A farm after some turbines".
