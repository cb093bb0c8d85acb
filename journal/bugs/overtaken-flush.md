# overtaken-flush: a step far back within one flush passes for a backlog

**Found by** a story of the simulation, just after the change that caused it. No release had it.

**Cause.** A look's search had come to allow samples that later stamps had overtaken. It still took them for evidence if they went on coming after those. But one flush can hold both the first run's end and the second's start, and after a step of an hour they share no stamp. So the step was dated only with the next flush, and its alert was 4.5 s late.

**Fix.** A chain that was overtaken is evidence if it began with the last of those that overtook it (`edge/dating/overtaken.go`).

**Tests.** `TestAStepFarBackWithinAFlushIsEvidence`, and the story `TestAnAlertInTheFlushOfAStepBackIsPrompt`.
