package state

// Level says which release's logic the ledger is applied with. Edges replay it from different snapshots,
// so a command must give the same state for ever. Logic changes only from a command that raises the level.
type Level int

// Level3 is the logic of release 0.3.0. Zero is that of 0.2.0.
const Level3 Level = 3
