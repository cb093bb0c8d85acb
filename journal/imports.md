# Imports: a task keeps one binding

Until 0.3.0 an import kept a rule's tasks, and started them again with the newest catalogue for all their time. The ledger filed each finding under the catalogue of its own time.
That crashed farms, and judged backlogs by layouts that had not existed. [Architecture](../internal/edge/state/doc.go) has today's design.

| Option | Why not |
|---|---|
| Refuse any import that touches a running rule | A site could not add a turbine without removing its rules |
| Treat such an import as an edit | Every latched alert of the rule is cleared, and every lasting fault rings again |
| One task whose runs change catalogue at each boundary | A run's inputs, cursors, holes and prefix would all change in mid-run |
| **End the task, and hand its episodes to an heir** | Chosen. Runs stay as they were |

The hard part is late input that changes what crosses the boundary. Mending the heir's front in place needs a review that knows what the front wrongly believed.
Beginning the heir anew from the ledger needs nothing new, and costs a review of its time, only when that happens.

`TestWhateverIsImportedTheAlertsEndAsInACalmRunOfEachVersion` plays imports among all the tasks' other mishaps. The first version of the handover failed 9 of 1,000 seeds, for three causes:

- The members that an episode may end without are bits by place. They must be carried through each heir in turn, and again when late input changes them.
- A clear by hand goes to the episode that replaces a withdrawn alert, so heirs must hear of that withdrawal too.
- An heir that no longer reads a turbine must still name that turbine's earlier hole, or its confirmed alert is later withdrawn without warning.

After those, 1,500 seeds passed.

[Which imports keep a sensor's id](keeping-ids.md) has a file of its own.
