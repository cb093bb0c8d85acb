# screen-28: Small faults in the pages: a withdrawn alert's headline keeps its value, and the list of earlier alerts doesn't mark it; "Use this" mends only the first Fahrenheit limit; a lone edge's banner contradicts itself; with over 20 people a new one is behind "Show more"; Sensors' "Show now" clears the filter, and a stopped sensor loses its last value after 70 s; on a phone some of Admin and Sensors is out of view; the grid report's Lowest is the lowest share of a phase's level, not the lowest sample

**Found by** an independent test of the pages in a browser.

**Open.** Mended: raw reason codes, Trends' times and capitals, a slow save closing the next dialog, tokens' rows and secret (no test of the codes, dialog or tokens), vowel signs in names; no time for the rest.
