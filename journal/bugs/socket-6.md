# socket-6: a wrong median direction, and a wrong strongest tone

**Found by** an independent test of the clients, connectors and pages.

**How it showed.** Six nacelles that faced 10 degrees, three of them read as 370, were ranked 40 degrees off. Of tones of 1.0 and 0.9, the weaker was called the strongest.

**Cause.** Directions were sorted with their whole turns. A peak was read at its nearest step, which a Hann window puts up to 15% low.

**Fix.** Directions are sorted within one turn. A peak is read from a parabola through its three steps, raised to the power 0.23 (`snapshot/peak.ts`). The API's amplitudes, and the line that is drawn, are unchanged.

**Test.** `pages/test/figures.test.js`.
