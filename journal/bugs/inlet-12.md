# inlet-12: after `Resume`, the Go client states a switch's old value as sure

**Found by** an independent test of the clients and connectors.

**How it showed.** A door opened while the controller was silent. Later records were complete, with the door shut.

**Cause.** `Resume` left the held values, and the client went on restating them.

**Fix.** They are unknown until they are reported again. A repeat with the old time counts.

**Test.** `TestAValueIsNotRestatedAfterASilenceUntilItIsReported`.

**Cost.** A gateway must report its switches after `Resume`.
