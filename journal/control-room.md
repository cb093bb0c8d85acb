# The control room

**The problem.** In a trial of 0.5.0's pages, a handover took three pages, no outage said what to do, and three messages about one farm pushed another's lost link behind "And 3 more".

| Question | Options | Chosen |
|---|---|---|
| Who puts the page together? | The browser, from four lists; or the server | The server. A list of alerts ends at 20,000, so one farm's flood could hide another's alert. The command prints the same answer |
| Where does advice come from? | A code with each problem; or a table of their words | The table. Problems cross the link as text, from the previous release too. One that it doesn't know still gets a next step: `doctor` on that machine. Rewording a problem can lose its advice, so a test makes each state of a farm |
| What does the bar show? | More lines; or each kind of trouble once, with all its farms | The kinds, when several places have trouble. Their number is fixed, however many farms there are |
| A tab whose person loses a farm | Empty each page's state; or load it again | Load it again. No page can then be forgotten |

Alerts that ended with no acknowledgement were not asked for. They are there because a short fault in the night is otherwise in no part of the page.
