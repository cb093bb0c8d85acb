# seed-72011202: a record lists 45 ms of a switch as missing where its gateway's name changed

**Found by** a sweep of the simulation.

**How it shows.** A gateway whose clock is 60 s slow gets new credentials. Records then list its switch as `source_silent` for 45 ms, between the old name's last sample and the new one's first.

**Cause.** The value went from one name to the next by a guess, in a moment that neither name's signs of life covered. Why only the source stage's read had the hole was not traced.

**Fix.** New credentials name their gateway, so its values have one origin throughout. See [a gateway has a record](../a-gateway-has-a-record.md).

**The seeds changed with that.** In those from 72,000,000 on, a gateway's new credentials are now a token that names it, as the manual asks. Their scripts are as they were.
With no such name it is another gateway, and the switch is unknown until that reports it. The seeds' arithmetic doesn't know that world, which `TestAValueGoesOnUnderNewCredentialsOnlyIfTheyAreItsGateways` plays.

**Test.** The seed.

**The old world again.** That change of the seeds hid the old world, which those from 70,000,000 now play. Of seven listed seeds, three failed in it: 70011198, 70011202 and 70700138.
In each a record lists the switch as `source_silent` or `farm_down` for up to 40 s in which it was steady. In the first, a gated alert is not raised in that time, and its successor names the span in `without`.

**The check was wrong.** It took both names for one gateway. The manual says that they are two, and that the first's values become unknown. The gateway that had reported the switch was indeed silent, and nothing says that the other reads it.
The seeds' arithmetic now notes under which name each sample went (`disowned`). A switch is unknown just where its own name has paused for over 3 s while the other was heard. Rules must do without it there, and only there may a record list it.

Seed 70700138 also showed that the check of `recomputed_value` took a switch's last change for its value, though the record lists it as unknown since before the window. It now wants no value there.
