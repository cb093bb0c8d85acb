# Asking the logs: the Sensors view, and trying a rule on the past

**Problem.** Someone who connected a gateway saw only a count of sensors, and one log line in five seconds for all its unknown tags. Someone who chose a limit could only start a trial, and wait.
Both need to read a farm's samples, and neither may delay an alert.

## The Sensors view

| Option | Verdict |
|---|---|
| Keep each sensor's last value, rate and delay as samples pass | Not tried. It is work for every sample of every sensor, for a page that is opened a few times a year |
| Read the source stages' channels | Not tried. A channel has no arrival times, and a sensor whose clock is an hour behind is not in its recent span at all |
| Gather the last 15 s of entries, by time or by arrival | Chosen. It costs nothing until it is asked |

Refusals are the exception, since a refused sample is in no log. Each edge counts them by gateway, reason and tag, in a map of bounded size.
The page doesn't poll: a reference turbine's answer has 1,000 sensors, and crosses the satellite link.

## Trying a rule

It runs the same stages as a task, over the same channel reads as a task's replay. `rule/replay` was the other candidate, but it has no hearing times, so `silent` would have differed.
A story in the simulation has four rules in force, and wants a try to give exactly their alerts: key, time and value.

An answer must come within headquarters' 10 s, and its meaning may not depend on how fast the machine was. So the work is bounded beforehand, from the catalogue's rates.
A call takes as many turbines as fit, and names the next. Where one turbine, or one rule across the farm, doesn't fit, the span is cut, and the answer says so.
Each edge answers one such question at a time.

## Not measured

The bound is 40 M samples a call, and counts each second of a group as 500 more for its ten entries. Both numbers are guesses.
Neither feature has been run on a full-size farm, over spans that have left memory, or beside a measurement of alerts' latency. If a call takes over 10 s, headquarters reports that the farm did not answer.
