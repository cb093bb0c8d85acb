# glass-9: a new id for a gate's sensor cost a first fault its alert

**Found by** an independent test of what people are shown. Half way through a fault of 30 s, an import moved `turbine state` to another component, and a gated rule with `for 20s` raised nothing.

Its cause, fix and test are those of [crack-5](crack-5.md). With that fix, the case that showed it passes on real processes.
