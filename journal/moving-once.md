# How often a doubted sample may move

## The problem

Three seeds of a sweep had samples move that should have stayed, or move when nothing had said that they might
([72011198](bugs/seed-72011198.md), [71323058](bugs/seed-71323058.md), [74500518](bugs/seed-74500518.md)).
The plan was to flag samples whose times are in doubt, and move them at most once for each doubt, with no alert held back and no limit weakened.

## What the traces showed

Two of the three were one fault: **a look's answer depended on where it began,** and on how much it saw from before that. Moving once would have kept whichever answer came first.
In 71323058 that was the wrong one, at 40.5 s. In 74500518 the backlog was moved four times in 5 s, each time rightly for what had come so far, and wrongly only by the last look.

Drawn gateways were dated whole, and then again from random arrivals, with what a look would read. In 17,765 such looks, 18 undid a right date. Those that were read began within a backlog, or just after a step.

## Options

| Option | Result |
|---|---|
| Move at the first answer, and never again | Built, in 6 lines. Of 26 tests of clocks, all three stories of one ended with samples up to 10 s from their true times. A sensor that pauses just after a step gets its offset only from later evidence |
| Move only when the doubt ends | Not built. A doubt ends after 10 s of being live, and alerts are promised at their true times about 2 s after a backlog |
| Make a closed doubt final | Not built. If a watch closes one wrongly, its samples keep wrong times for good. Now a later look mends them |
| Begin a look before any samples that have overtaken others | Built. It mended 2 of the 18, for 40 lines and more reads |
| Flag all that a new watch finds, and date each doubt whole | Chosen |

## What was built

- A feed that begins with any late entry has its watch take all of the last 30 s. It took only the last.
- A look never begins among samples that an earlier one has moved. It begins where that did, so it has all the same evidence, and more.
- Two rules of `dating` no longer depend on the look's start: a flush that is partly settled, and a live neighbour that is out of sight.

So a sample may still move several times in one doubt, while its alerts are provisional. The watch and the mover are no smaller.

## The sweep

Seeds 71,700,000 to 71,700,249 and 72,700,000 to 72,700,149, each in one order of goroutines:

| | Late only | Samples sent twice | Wrong |
|---|---:|---:|---:|
| 0.5.0 | 5 | 4 | 5 |
| With these changes alone | 4 | 2 | 5 |

The same five were wrong in both, and the other differences may be only of order. Three were mended next ([71700158](bugs/seed-71700158.md), [72700123](bugs/seed-72700123.md), [72700138](bugs/seed-72700138.md)).
