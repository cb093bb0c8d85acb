# Keeping what is shown true

Each fault here was a fact that was decided once, and then shown after it had stopped being so. All were found by scripts
that drive a real cluster, and none by the tests, which checked each feature only at the moment that it was used.

## Shelves

The ledger stamped `Shelved` on an alert as it was raised. A critical alert that began under a five-second shelf stayed hidden for good, with no webhook.

| Option | Why not, or why |
|---|---|
| The ledger revises alerts when a shelf starts or ends | It reads no clock, so someone must propose each expiry. With the link down, a shelf made at headquarters would do nothing there |
| Everyone works it out on reading | Right for a farm. Headquarters drops shelves after 30 days and keeps alerts for years, so history would change, and `shelved=true` would have no index |
| A farm works it out; headquarters stores it and keeps it in step | Chosen |

Headquarters' leader goes through the active alerts when the set of shelves in force changes. That alone leaves a race: another machine can store an alert,
judged by the old set, just after the pass. A second pass some seconds later would rest a right answer on a timeout. So the leader also checks each row as it is applied.

Messages on the link arrive in any order, and alerts go in a faster class than shelves. After an outage, an alert would overtake the shelf that the site had made for it, and page someone.
So a message of alerts carries the shelves that name them.

An alert is announced once. Sending `alert_raised` again at the end of each shelf would make a second work order for one fault.

## A machine that is behind

Readiness asked whether a leader was known. A follower with a full disk knows its leader and applies nothing, and no read asked at all.
A list of causes would always lack one, so the machine now tests the effect: twice a second it passes a Raft read barrier, and it answers for 2 s from the start of the last that succeeded.

A barrier for each request would be stricter, but every read would then wait behind the largest batch being applied. This was not measured.
Marking the answer, as an edge does, is not enough at headquarters, because the list of tokens is as stale as the alerts. An edge must go on: it may be all that the site has.
A lone headquarters machine is never behind, and must stay reachable for someone to free its disk.

The chaos scenario then caught an all-clear from a machine that had come back, 20 s after an alert that its feed had not shown. A resumed feed sent its opening heartbeat
before the events that the listener had missed. A heartbeat now goes only when nothing is left to send, and the machine's state is read before the feed is.

A wrong guess: the first tests held a follower back with a slow disk, and then with one whose syncs fail. Neither did. It applied the next committed entries all the same, and was rightly current.

## After a restore

The farm sent again only the alerts that it had not seen complete, and only if headquarters had noticed a restore. An old disk image with the same rules shows no sign of one.
So every hello now lists the active alerts with their revisions, and headquarters asks for those that differ.
It does not clear an alert that the farm no longer knows: a wrong guess there would hide a live fault.

Webhook ids were random, so events that were queued in the backup went again under new ones. They are now a digest of the event and its alerts.
That is not enough for alerts that the farm sends again, which come in one heap and so in other groups. Those are marked, and not announced.
The price is a message that was still undelivered when headquarters was lost.

## Notes and reviews

"The first acknowledgement wins" needs an order, and an outage has none. Notes are now a set that only grows, so the farm and headquarters agree whatever arrives first.

A review belonged to a snapshot, which is only a matter of timing: unrelated alerts share one, and a flood can have two. It now lives in the alert's row, where retention's condition already guards it.
Reviews that 0.1.0 stored are read as each member's until it gets its own. Copying them at start-up would have needed a write before the first read, on a disk that may be full.

## When every gateway falls silent

With the generator killed, headquarters showed an all-clear for 20 s, and the farm for 16 s. A sensor counts as sending for 15 s, so that a gateway that flushes every 10 s doesn't flap, and health crosses the link every 10 s.

| Option | Why not, or why |
|---|---|
| A shorter window | Telegraf's default flush is 10 s, so such a site's bar would be red most of the time |
| Each group's pace, from the entries of the window | One entry shows no pace, and a longer window reads more of the log for every report |
| The feeds' own pace | Only groups that some rule reads have a feed |
| Health every second | It counts every sensor on every edge |
| Each edge learns the longest recent pause between any two entries | Chosen. It is a comparison for each entry, and one flag in the edges' heartbeats |

An edge is deaf after 3 s, or twice its usual pause. A pause is forgotten after ten times its length, so an outage doesn't make the next one pass for usual for long.
The leader sends health as soon as the flags change. The same steps then took 4.5 s at the farm and 5.9 s at headquarters, in one run with 600 ms on the link and the pages polling every 2 s.
The price is one false "hears no sensor" when a slow gateway first pauses.

That left a silent gateway among others. With half a farm's turbines stopped, coverage stayed whole for 11 s and the count of sensors for 20 s.
Each periodic group now learns its own pause in the same way, from arrivals and not from the log, and the flag became a count of groups.
Rules go without a sensor a few seconds after its edge does, so health is sent again 3 s after a change: without that, coverage waited for the next regular report.
The same steps then took 4.2 s for the count and 7.1 s for coverage, in one run. We kept the edge's own pause too, or one 10-minute sensor would hold off "hears no sensor" for half an hour.
We put no silent turbine in the bar: a large fleet always has one, and a bar that is always yellow is not read.

A farm with only steady report-on-change sensors said that it heard none. Those now count while rules have their value, which is for ever on a protocol that can't show a death.

## A lost quorum looked like a lost link

Only a farm's leader holds its link, so with two of three edges dead, headquarters said "no link" above alerts that had just crossed it. It can't tell the two apart until an edge sends an alert by itself.
It now names both causes, and the quorum alone once it has such an alert. A messenger that stays connected with nothing to say would tell sooner, but any edge that is merely cut off would then speak for its farm.

## A name that reads as a number

`WTG-03` is number 3 where turbines have no names. In a trial whose names and numbers differed, it silently chose turbine 3 for a rule, a shelf and a snapshot, though it was the name of another farm's turbine 4.
What people type is now refused where the two readings could differ. Gateways keep the plain reading: they belong to one farm, and a refusal there loses samples.

## A last value is not a known value

We ran Eclipse Tahu's node, killed it, and watched. Rules stopped using its state within seconds, but the Sensors page listed that state as sound a minute later.
The page took each sensor's last sample, and a report-on-change value is carried forward in the log for ever, beside the notice that voids it. It now asks the reader that rules use.
