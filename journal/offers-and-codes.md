# Offers, codes, counters and renames

All rules and sheets tried here are model-written. No operator has tried them.

## Offers

**Problem.** Pressing "Use this" twice turned `above 203` (Fahrenheit) into `below 20.3°C`. Each offer was the first candidate that made the rule valid,
and later faults were corrected silently to keep the promise that an offer is never refused.

| Option | Result |
|---|---|
| Offer only spelling | Loses `950` to `95` and `1.5°C` to `1.5 bar`, which the sample slips ask for |
| Stop the chain at any change of meaning | `max minus min` got no offer, though its two steps each have one reading |
| List the readings, drop those that a healthy turbine would trip, and offer only a sole survivor; quote every further change | Chosen |

203 now has one reading (203°F), and 368 two (°F and K), so no offer. Edit distance alone takes rotor for motor and reactive for active, so a slip must keep its first letter and its digits.

The questions about raw vibration and narrow bands are judgement: 0.5 s on one side of zero, and a band under 40% of its middle, which is two standard deviations each way at 10% turbulence.
They only ask. None of the 39 sample rules is asked about.

## Codes

**Problem.** Three alarm codes in a row gave one alert, because all were `above 0`.

| Option | Result |
|---|---|
| The code as part of the alert's key | Keys are laid out before any sample comes, and stored |
| Clear 1 ns before the new code, and raise | That instant may be one that the task has already passed, so the clear would depend on batching |
| Raise again in the open episode | Chosen. It was already how a fault behind a missing member rings |

The cost is that an earlier code's alert stays active until the last one ends. A task must give the same alerts wherever it starts, so it may remember a code only for a bounded time.
A different code that first shows after a gap of over a minute, with no normal value between, therefore doesn't ring while the episode is open.

`bit` is part of a test and not a step. As a step it would be a derived stream at 100 Hz for each status word, and the alert would lose the whole word.

## Counters

Adding a modulus needs one that the catalogue doesn't have: the counter that showed the fault has a range of a million and wraps at 65,536. Taking a fall as a reset to zero, as Prometheus does,
undercounts a wrap, and turns a dip from 1,000 to 999 into a rise of 999. So the change is unknown for one window, and the coverage says why.

## Renames

A renamed sensor got a new id, and a running batch gateway went on sending the old one. Matching the one row that went with the one that came would guess: a brake probe dropped and a cabinet probe added look the same.
So a rename needs a link, such as a tag, and the import lists what lost its id. The component stays part of a kind's identity, because data is placed by it.

## Replay of slow data

A month of 10-minute rows took 28 s through `minus`, and 1.2 s with no step, on one core of a shared 32-core machine. The first guess was the windows; it was the 10 ms spacing of steps without one.
A coarser spacing in replay would move alerts, so a task instead jumps to just before its next sample or timer: 0.27 s and 0.24 s, with the same output. Random rules check that against a task that doesn't jump.
Rules with a window or `silent` still visit each tick, and take 2 to 3.5 s a month.
