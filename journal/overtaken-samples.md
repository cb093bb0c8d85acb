# Samples that a late change overtakes

## The problem

With an empty `on change`, an edge makes a sample each second of a value that the server says is steady. If the next change is published late, some of those lie after it, with the old value ([pry-5](bugs/pry-5.md)).
Dating then took the change for a clock's step back, and moved it by its lag.

## Options

Only the last was built. The others lost on reasoning.

| Option | Against |
|---|---|
| Refuse the empty cell | It breaks sheets that work |
| Work it out on reading, from the change alone | A read of one span would need entries from 10 minutes before it |
| Void each sample by its time, as a resend's copy is | Another edge makes its own at other times, and may write them later |
| Void all made samples that arrived before the change | An edge that is behind would void good ones, once the value has returned |
| **Each made sample has its reading's age, and a void names the change** | More bytes for the first 10 minutes of a steady value |

A sample is void if the change lies between it and the reading that it repeats, and differs from it. That depends on no order of arrival, so any reader may write the void, any number of times. A real reading is never voided.
Readers look at their own made samples, at the farm's whenever they compare, and in the logs just after a first value if the farm had heard nothing lately. The connection makes samples of the new value for the time that was emptied.
A change that lags by over 10 minutes is still taken for a slow clock.

## On real processes

node-opcua had three steady nodes, which went to 120 with source times that lagged. The rule was `above 95 for 10s`. There was one run of each build.

| Lag | 0.5.0: alert after the change | Old samples after it | Now | Old samples after it |
|---:|---:|---:|---:|---:|
| 1.5 s | 11.7 s | 1 | 10.65 s | 0 |
| 5 s | 16.0 s | 5 | 10.65 s | 0 |
| 30 s | 41.0 s | 29 | 10.65 s | 0 |

A snapshot that was saved before the change was revised, and had no old sample after it either.

## A wrong guess

Two of the first 20 seeds lacked an alert, which looked like a review that had missed the void. The channel was right: the story's value had been back for under 10 s, so the episode had gone on.

## What is left

If a value changes twice while no edge is connected, only the second change is known, and samples between the two stay.
A controller's clock that steps back by under 10 minutes during a steady value looks like a lag, and the change keeps its source time.
