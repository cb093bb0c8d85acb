# up-twins: `twin = true` in a fleet file declared no twin under `windsnap up`

**Found by** an independent test under overload. The two Sparkplug legs took their node from each other for ever.

**Cause.** Only `bench` declared them.

**Fix.** Both use `launch.DeclareTwins`.

**Test.** `TestUpDeclaresItsTwins`.
