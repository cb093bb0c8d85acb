# Hearing a clock that is slightly fast

## The problem

A clock that is under 2 s fast gets no offset, and a channel's frontier follows it, so that its limits ring on time. `silent` goes by arrivals.
But when such a sample comes, the frontier has already passed the time of its arrival. It therefore counted as heard at its own time ([K27](bugs/K27.md)).

On a clock that is 1.9 s fast, a silence was dated 1.9 s late. It was long thought that only the date was wrong, since both ends of a pause move alike. They don't if the clock steps meanwhile, as at a reboot.

## Options

| Option | Result |
|---|---|
| Hear it at its arrival, in the same stretches | Built. Every hearing lay behind the frontier, so the live run heard none, and confirmed a silence of a gateway that was sending |
| Hold the frontier to the farm's clock | On paper. Real farms test every sensor for silence, so all that gateway's alerts would be up to 2 s late |
| Move only the alert's date back | On paper. An earlier run, or the last waiver, has vouched for that time. It mends no step |
| Hear it at its own time, and say how early it came | Built, for `silent_since` alone. To count from the arrival, a run must know of samples that it has not yet been given |
| The same, with a run that stays behind its input | On paper. Every loop over a run takes it to have done all that it was fed. Early spans were by entry, so one fast gateway would have moved another's hearings |
| **A second frontier, with stretches of its own** | Chosen |

## The design

A feed has a frontier of hearings, which trails the other by as much as the clock is fast. While the two agree, which is so for any clock under 250 ms fast, there is one push, as before.
Otherwise each span is read and pushed twice: at once for other tasks, and with its hearings for those that test silence. A fetch with hearings ends at the second frontier.
So a run sees an ordinary channel, and the steps know nothing of clocks. That took out the lists of early spans, in the source stage, the push and the detector.

- **Heard 250 ms after the arrival, not at it.** The time of hearing is then continuous in the clock's error. With a jump at 250 ms, a clock that hovers there would have every other hearing land behind the frontier.
- **Trailing by the clock's error, not at the farm's clock.** A dead source's frontier stays only 0.1 s behind the farm's clock if its own was 1.9 s fast. Silences would have lost their 2 s of patience.
- **Late input** has a task that tests silence look 1.75 s further back, since those samples may have been heard then.

## Costs

A fast gateway's groups are read and pushed twice, if a rule of silence or one across turbines reads them. That was not timed.
A rule with both a limit and a silence has one run, so its limit waits up to 1.75 s on such a clock, as it would beside any right one.
