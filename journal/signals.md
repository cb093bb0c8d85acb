# Simulated signals

**Problem.** The checker must compare saved samples with sent ones without keeping 25 M samples a second, on other machines than the generators.
The generators must be cheap beside the product. And the signals must not flatter the codec.

**Decision.** A sample is a pure function of seed, farm, turbine, sensor, time and script. That rules out random walks and filters, which need
their past. Wind is smooth value noise at five time scales (hashed knots, interpolated). Load, rotor speed, pitch and heat are functions of it.
Each sensor adds a fixed bias, a once-a-turn swing, a tone of its own and hashed noise, and is rounded to its converter's step.
No stateful generator was built to compare with.

Sequence numbers are functions of time too: the first incarnation counts from 1970. So a generator that restarts carries on with the same numbers.

**Speed.** 55 M samples/s on one core in 100 ms batches of a reference turbine (`BenchmarkBatches`, AMD EPYC), with no stored state a sensor.

**Noise.** The floor is 9 bits a sample over a turbine, and 12 on vibration, for delta + zstd. We read that strictly: on every rate of turbine, on every
kind of vibration, and for the better of plain and byte-split deltas of the float32 bits, over 60 s.

| Bits a sample | Reference rates | All 10 Hz | All 100 Hz | Tower acceleration at 100 Hz |
|---|---|---|---|---|
| First guess | 10.71 | 9.47 | 8.18 | 11.5 |
| Frozen | 11.41 | 10.59 | 9.22 | over 12 |

The first guess failed on the all-100 Hz turbine, where quiet sensors and status bits are a larger share. Noise on temperatures, bolts and
currents nearly doubled as a result: 0.11 °C is a poor thermometer. The three kinds measured in mm/s cost about 19 bits, well above their floor,
because a converter's steps don't line up with float32's. A codec that finds the steps will do far better than these figures. We did not test that
such a codec stays above the floors.

**Quiet rules.** Noise is a sum of four uniform numbers, so it never passes 3.5 deviations and can't trip a rule in a long run.
The rule on a farm's export (120 MW) set the wind: a farm's mean stays between 7 and 9.5 m/s, so turbines seldom reach rated power, and none ever
stops. A test runs every reference rule, on one partition, for its warm-up and five minutes more.

**Limits.** Vibration tones don't follow rotor speed, though their strength follows load. Tones are pure sines. On arm64 a fused multiply-add
may round a rare sample to the next step, so a generator and its checker should share an architecture.
