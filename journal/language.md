# A language that forgives slips and never guesses

## The problem

The people who write rules have never programmed, and a rule that is accepted but means something else is worse than one that is refused.
No operator has tried the language. The evidence is model-written: 39 rules, 21 slips and a file of further cases, all in `internal/lang/testdata`.
So the risk was a checker that passes those lines and fails on the next.

## Decisions

**Parse with the catalogue in hand, in one pass a step.** A grammar first and names afterwards was ruled out on paper, not built. Names have several words and
overlap the language: `oil particle count`, `stop command`, and recording headings such as `power from grid`. Only the catalogue knows where one ends. The parser takes the longest
run of tokens that is a name and is followed by something that may follow a name. The price is that there is no syntax tree to reuse: completion has its own small table of what follows what.

**Tidy text is printed from the plan, not from the tokens.** That makes "the same text for the same meaning" hold by construction for units, synonyms, order and lists, and it gives a property
that needs no expected answers: tidy text must check to itself and to an equal plan. Every test and the fuzzer assert it. The price is that `1.5 MW` comes back as `1500 kW`, with a note.

**An offered correction is checked before it is offered.** The checker runs again on the corrected text, up to six times, so one offer repairs every slip in
`red gearbox temps | grop by turbin | roling mean 10s | alrt if abov 95`. A correction that is still refused is dropped.

**The wrong direction, without live data.** `alert if below 95` on a gearbox should be questioned by `windsnap check`, which has no cluster to ask. The measuring range can't tell:

| Limit | Place in the sensor's range | Should be |
|---|---:|---|
| gearbox temps below 95 | 58% | questioned |
| grid voltages below 620 | 69% | accepted |
| pitch battery voltages below 210 | 70% | accepted |

So the catalogue has an optional usual range, and a limit is questioned when all of that range passes it. The reference turbine's are model-labelled. Changes and comparisons are usually near 0,
which catches a forgotten minus sign. With no usual range, only a temperature limit `below` more than 60 °C is questioned. Where current values are at hand, they are asked first.

**A name across components is refused, not questioned.** A yes to `bearing temps` would have to pick a meaning, and that is a guess. The refusal lists the choices.

**A new kind id when a unit changes.** Keeping ids by name alone would let a re-imported sheet turn kW into MW under stored samples and running limits.

**Numbers in recordings.** `encoding/csv` splits the rows. For the cells we first used only `strconv.ParseFloat`, and a profile put that path at 37% of the benchmark.
A path for up to 15 digits with no exponent needs one exact division, and a fuzz test holds it bit-equal to `strconv`. `BenchmarkNumbers`, three alternating runs on a 32-core AMD EPYC under a load average of about 200:

| | Million numbers a second |
|---|---|
| `strconv` only (still the path for exponents and long numbers) | 8.3, 8.8, 9.0 |
| With the short path | 12.1, 14.2, 16.1 |

## What testing found

- All 39 rules and 21 slips passed the first time they were run, and that showed little. A further 71 rules typed to go wrong found a dozen poor answers. The worst was accepted silently:
  in `alert if above 120 MW | clear below 110`, the bare 110 is 110 kW, so the alert would hardly ever clear. It is now questioned. Another offered `clear below -760°C` as a correction.
- An example in docs/catalogue.md broke the tidy property. A tag of one turbine model tidied to a name that all models share, so the stored rule would have watched more sensors than the typed one.
  200,000 fuzz runs had missed it, because they use the reference fleet, which has one model. Tidy text now uses a name only if it selects nothing beyond what was chosen.
- Resaving sample files as spreadsheets do found two silent misreads: Excel's day numbers (45376.4167) read as seconds, and an error cell in `count` read as one sensor.
  Day numbers and seconds since midnight are of the same size, so the reader judges by the heading and by whether the first step is round only as a part of a day.
- The memory limit first charged a rule for its whole warm-up, and refused the `ingest` scenario's rule. Edges keep 40 s anyway, so it now counts what the rule adds.

## Left as it is

- One value can't be set against several (`read gearbox oil temp | minus gearbox bearing temps`), since the alert would have no one sensor to be about. The refusal says to read the several first.
- The link cost first assumed 2 bytes a sample, and said that a whole farm's minute takes 7 minutes. It now assumes 9 bits, the top of the codec's measured range, and says 4.
- Whole-day Excel dates under a heading without "date" still read as seconds.

## A large catalogue

`go test ./internal/lang -run xxx -bench Large` checks rules on 1,260 turbines with about 4,000 kinds each. On a heavily loaded machine, `snapshot everything from all farms`
took 5.7 s and `all sensors` 0.55 s, even with names cached: the cost and the read-back visited each kind of each turbine. They now work out one turbine of each
model and rate. All five cases take 28 to 64 ms.

## Events, bands and power curves

Three everyday rules could not be written. The options were weighed on paper, and the costs are estimates.

| Step | Option | Outcome |
|---|---|---|
| `only within` | A gate like `only while`, with all sensors passing | A dip on one phase would not count |
| | Its alert is "no longer checked" when the time is up | The gate is never open long enough to clear it, so the next event would raise nothing |
| | **Any sensor opens it, and the alert ends with it** | Chosen |
| `band` | A recursive filter | It never forgets, so it can't be replayed exactly |
| | A finite filter that gives the waveform | Outputs come at 10 Hz, so a band above 5 Hz would alias |
| | That filter on each sample, giving the level | 6,000 taps a tick for a band of 0.1 Hz |
| | **Turn samples by the band's centre, add them in bins, and filter those** | Chosen: 600 taps, and times may be uneven |
| `power curve` | The latest wind against a mean of power | Gusts would decide |
| | Find a curve by its model's name when the rule runs | Records that span an import have made-up models |
| | **The mean wind of the same window, and the curves in the plan** | Chosen |

An edge of 0.3.0 drops the fields that it doesn't know, so such a rule is refused while a farm reports one. A farm of 0.3.0 that first connects after the rule was saved is [not given it](bugs/upgrade-8.md).
