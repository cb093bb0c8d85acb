# The codec

## The problem

The link carries 0.5 MB/s, and one farm's minute is 107 M samples. With zstd over the runs as they arrive, the scenarios took 14 to 21 bits a sample on the link:
`wide` needed 63 to 74 s against a goal of 25, and the whole farm 585 s against a promise of 300. Nothing else was near as far from its goal.

Two things differ from a usual time-series codec. Pieces are small, because the end of a window is shipped 0.7 to 1.5 s at a time: 7 to 150 rows.
And each piece must decode alone, because any other piece may be the one that is lost.

## What was chosen

For each sensor: find its grid, predict, and range-code the error under a fixed distribution whose scale adapts.

| Part | Choice | The other option, and why not |
|---|---|---|
| Predictor | Least squares in the encoder, with the weights sent. Terms: two running averages, up to 32 of the sensor's own changes, and the surprises of earlier sensors in the same row | An adaptive filter needs hundreds of rows to settle, and costs the decoder as much as the encoder. Headquarters decodes every piece |
| Small pieces | Like sensors share grid, predictor and error model, so a 64-sensor piece of 14 rows learns from 900 values | Carrying state from the piece before would make a lost piece take later ones with it |
| Errors | Four tables of Student's t, with a fractional mean | Adaptive binary contexts start from nothing in each piece |
| Both directions | One function writes, reads and counts | A separate decoder is the same logic twice. With one, the first build round-tripped every recording |
| Safety | The encoder decodes each block and compares, and uses zstd if that fails or is smaller | It adds about a fifth to encoding. The samples are gone once the block is saved |

None of the other options was built.

## Steps, in bits a sample

60 s windows of the five measured recordings, with every byte of the block counted.

| | offshore_tower_accel | bridge_accel | bridge_strain | kite_power | sonic_flux | Geometric mean |
|---|---:|---:|---:|---:|---:|---:|
| Best existing codec for each | 23.18 | 13.67 | 3.94 | 23.76 | 17.09 | 13.8 |
| Grids, prediction, other sensors | 22.60 | 10.54 | 3.06 | 8.42 | 11.00 | 9.24 |
| And lists of values | 22.60 | 10.58 | 2.57 | 8.42 | 10.71 | 8.88 |

Two more recordings, both simulated, were not looked at while building it: `sim_spar_turbine` takes 11.73 (46.55 for the best existing codec, on the same floats)
and `sim_grid_loss` 1.98 (3.85). The lists were added after looking at `bridge_strain` and `sonic_flux`, so the last row is tuned to those two in that one respect.

The cost of small pieces, on nine simulated turbines:

| Length of a piece | 60 s | 8 s | 1.5 s | 0.7 s |
|---|---:|---:|---:|---:|
| All sensors | 5.81 | 6.01 | 6.76 | 7.70 |
| Vibration | 9.02 | 9.26 | 9.99 | 10.68 |

## Wrong guesses, and what failed

- **That a sensor's grid is even.** The strain gauges use only some of their tenths (108.3, 108.5, 108.6, 108.8), and a barometer 13 values in all.
  No step fits those. Sending the list of distinct values and then ranks took the geometric mean under the goal of 9.0.
- **That decimal text is exact.** `kite_power` has 15.8299999237061, which is a float32 printed to 15 digits, and 2.2113400000000003. The first is a notation of its own,
  and the second a small correction that is remembered for the next time that value comes.
- The search for the error model looped for ever when two choices cost the same, on the first recording with a constant stretch.
- `sonic_flux` is still 0.85 above what a prototype had reached. Its temperature lies on a slowly bending grid, which a list serves poorly.

## The same bytes everywhere

Go fuses a multiply and an add on arm64, which changes the last bit and would derail the range coder. Every product is converted to float64 before it is added,
and the codec has its own logarithm. A test pins the checksum of its output, and passes under an arm64 emulator.

## Speed

Pieces are encoded only as the link takes them, so a full link costs a farm's ten edges about 0.4 of a core together.

Most of the encoding was search. `BenchmarkTurbine` gives these, in ns a sample. Each row's figures come from runs on a shared machine, and vary by a third between runs.

| | Shared times: 60 s | 1.5 s | 0.3 s | Own times: 60 s | 7 s | 1.5 s |
|---|---:|---:|---:|---:|---:|---:|
| Before | 700 | 3,700 | 14,900 | 2,080 | 3,240 | 4,650 |
| No vain search for a grid is repeated in a short piece | 880 | 1,700 | 5,000 | | | |
| Sensors with their own times share one chooser | 510 | 880 | 2,300 | 1,310 | 2,040 | 3,080 |
| Times need no search, and a grid's trial stops once it has lost | 590 | 1,020 | 2,000 | 960 | 1,160 | 1,630 |

The format is the same. No size grew by over 0.01%, and the seven recordings' geometric mean is 7.460 bits before and after.

The limit in this format is to code each value once, and decode it once for the proof: about 430 ns for a value and its own time, by the profile. Of the rest, 18% was zstd, which is only there in case it is smaller, and 18% the remaining choices.

zstd is now tried on the first eighth of a long piece, and on the whole only if that comes near. A quicker compressor's guess might differ between architectures, and the bytes must not.
Trials of uneven grids also stop once they have lost, and short pieces leave out the lags that they can't have. The last two showed little by themselves.
Side by side, 60 s and 7 s pieces went from 800 and 950 ns to 640 and 690 with shared times, and from 1,270 and 1,180 to 1,020 and 1,030 with their own. Their sizes are the same.

Judging every long piece by its eighth failed the round-trip test: where a piece joins unlike runs, zstd was up to 2.5 times smaller. So only unbroken ones are. A signal that repeats exactly, with a period of over that eighth, can now be larger than zstd would make it.
