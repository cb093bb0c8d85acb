# anew-7: A Modbus register that never answers delays its block's other registers by up to 24 s at each connection, and one that is refused only after seconds goes on costing polls

**Found by** an independent test of the latest fixes.

- **0.4.0:** not run; this is peers-1's kind. 5236c76d misses these variants.
- **Steps:** 60 registers at 1 Hz. The last stops answering or (`slow`) gets exception 11 after 2 s, as from a serial gateway. Its neighbour goes hot then.
- **Expected:** the alert within 10 s, and every poll from then on.
- **Got:** mute: the alert after 24 s. `slow`: after 16 s, and only 26 of 40 polls in the next 20 s.
- **Cause:** each halving costs a timeout. A slow refusal is asked for again within 1 s (`askAgain`), on the poller's own connection.
- **How often:** 2 of 2.

**Open.** No fix has been tried.
