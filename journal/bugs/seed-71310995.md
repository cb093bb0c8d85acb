# seed-71310995: a partial record restates a switch's old value

**Found by** a sweep of the simulation.

**How it showed.** An edge was frozen for 2.3 s, and a switch on MQTT changed meanwhile. Three records restated its old value a second after that change, and stayed partial for good.

**Cause.** The frozen edge was the primary. It recorded the old value before it learnt that another had taken over. Its recorder kept that, and served it once the lane was back. The other primary had had those seconds right, so nothing listed them as late.

**Fix.** An edge forgets what a channel has recorded when that channel ends. The span is read from the logs if it is pulled.

**Test.** `TestAPieceHasNothingThatAnEarlierTenureRecorded` in `internal/edge/source`. The seed no longer met the bug on later code, so the fix was also tried on the commit that showed it.

**Wrong guess.** That the import in the same second had a part in it.
