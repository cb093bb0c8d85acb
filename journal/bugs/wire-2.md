# wire-2: The Go client squeezes 2 s of samples into an instant when it corrects a fast clock

**Found by** an independent test of the clients and connectors.

- **Steps:** The manual's loop: `Add` and `Flush` every 100 ms. The gateway's clock drifts past 2 s fast, which at 50 ppm comes every 11 hours. With `ntp`, it is 1.9 s fast and is put right. The oil is hot for 1.7 s just then, and power ramps steadily at 10 kW/s.
- **Expected:** `above 95 for 1s` rings, and `rate of change over 1s | alert if above 20 kW/s` doesn't.
- **Got:** the reverse. A complete record has the 18 hot samples within 17 ns. With drift it lists 20 offsets, as `measured`. The false alert needs no coincidence, only a signal that is moving.
- **How often:** 3 of 3 with drift (the ramp rule ran in two), and 2 of 2 with `ntp`.
- **Cause:** `client/publish_clock.go: seal` sets `offset = max(target, sealed+1-earliest)`. With one sample a batch, each lands 1 ns after the last until the target is reached. The offset is not slewed.

**Open.** Mended on branch w-values, which missed the deadline.
