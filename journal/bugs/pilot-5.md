# pilot-5: A report-on-change fault that returns within a second after the clear time may not ring again

**Found by** an independent test of the product as a site would first use it.

- **Steps:** `read pump trip | alert if it is on`. It trips, is off for 10.8 s, and trips again. Or `clear after 1s`, and 1.8 s (`short`).
- **Expected:** Two alerts. **Got:** One, depending on where in the second the changes fall. `replay` gives one too. Ends are up to 1 s late. With `clear below`, crossings 0.8 s apart were one episode, where the manual says 0.4 s.
- **Control:** The switch is sampled at 10 Hz.
- **Cause:** As pilot-4. `newExpiries` and `await` leave out the `clear` time.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
