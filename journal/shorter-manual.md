# A shorter manual, read afresh

**Problem.** The manual was cut from 77,000 words by moving mechanisms to package comments, and fields to `openapi.json`. The goal was 55,000. Nobody had compared old with new.

**A newcomer's trial.** A model that had read only the README and the architecture looked up each file on an alert's way, and those for adding a step. It added none. Every file exists, but two pointers misled:

- HQ checks pieces in `hq/pieces.go`. The page said `hq/intake.go`, which stores alerts.
- A step's spellings are in `rule/lang/words.go`, and its completion in `complete.go`. The page named neither, and named `cost.go`, which has no case for any step.

**The comparison.** The same model read the diff of every page but those on the test bed, testing, seeds and generators.

| Found | Examples |
|---|---|
| Made untrue | The link was said not to work with a release before the previous one. Alerts do cross, and samples wait |
| Left with no referent | "Other samples" in a damaged record; "can't tell that" after a disk image |
| Cut from two pages, each as the other's repeat | `doctor` fails an HQ of two |
| Lost | A power loss keeps what was synced; `/rules/apply` is all or nothing; limits on large writes; the release that upgrades over the link need; 30 metrics' names |
| Left to `openapi.json`, which doesn't describe them | A plot's `gaps`, and a departure's `inside` |

Those are back. Listing each word in backticks that no page has any longer found the metrics. The rest took reading.

**The goal is missed,** at about 58,300 words. A search for sentences that share 45% of their words found only a few repeats worth cutting. Another 3,000 words would have to be facts.
