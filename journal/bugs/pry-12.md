# pry-12: a short freeze of a bridge's edge makes Sparkplug switches unknown

**Found by** an independent test of the latest fixes.

**How it shows.** The bridge's edge is frozen for 10 to 15 s, and wakes before the node's rebirth at another. Switches are unknown for 16 s, and holds miss alerts. It is what the fix of [cable-7](cable-7.md) leaves: kills and longer freezes pass.

**Open.** No fix has been tried.
