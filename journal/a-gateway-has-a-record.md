# A gateway has a record

**The problem.** Five bugs had one cause: [caveat-2](bugs/caveat-2.md), [spanner-3](bugs/spanner-3.md), [pry-3](bugs/pry-3.md), [cable-4](bugs/cable-4.md) and [seed-72011202](bugs/seed-72011202.md).
Two worlds send the same, the farm guessed which it was in, and then needed machinery to mark the guess or take it back. The site knows which it is.

**The record** has a name, a dialect of qualities, and what retained values with no time mean. Each token and certificate names its gateway, and the edges go by that name wherever they went by the credentials'.

| Where it could live | |
|---|---|
| The catalogue | It describes turbines, is imported from sheets, and an import costs the farm far more than a setting should |
| Each farm's ledger | It would be declared at the farm, unlike all else, and a dropped ledger would lose it |
| In the certificate | A token has no room, and a setting could never change |
| **With the accounts** | Chosen. Those already reach every farm, even one with no quorum, are in every backup, and come back from a farm after a restore |

A gateway that has credentials needs no stored record, and its name is at first that of its credentials. So an upgrade changes no origin in the logs, and no note's key.

## What is undeclared

| Option for the quality 0 | |
|---|---|
| Refuse the line | MQTT 3.1.1 has no refusal, and Telegraf drops what gets a 400. The values would be gone |
| Park it until there is a declaration | That is the old refutation again: a day of samples judged anew |
| **Keep it as uncertain, and answer as for a refusal** | Chosen. Nothing is lost, no rule uses it, and both the gateway and health are told the setting |

A retained value is kept in the same way, with the mark `may_be_replay` ([undeclared](bugs/undeclared.md)). At first it was refused, on the wrong guess that the broker would still have it. The broker keeps only a topic's last, so a pulse during a move was lost. [bridge-undeclared](bugs/bridge-undeclared.md) has the options.

One inference stays: credentials that have sent a quality from 1 to 255 have a bad 0. It lets nothing pass for good, and working OPC Classic gateways need no step.

## The upgrade

No alerting that works may stop, and headquarters can't know what each ledger has learnt. So credentials that name no gateway are inherited: the edge reads the ledger's notes for those, and else uses the sample with its mark. Health names the setting.

- For retained values the ledger had learnt nothing. Inherited credentials have all of them count, with the mark. One that equals the last used to be held back, so a dead gateway's can now raise a marked alert until the site declares.
- The rule for a successor could not go whole. A switch that was handed to a new name months ago would have become unknown at the upgrade. It now bears only on notices that earlier releases stored (`lastvalue/renamed.go`).
- A machine of 0.5.0 drops the fields that it doesn't know, so declarations wait until all of headquarters is upgraded. A farm may be told its settings ahead of its own upgrade, but gets no second name for a gateway.

**What no declaration parts.** A site whose gateways retain a start-up message has both of pry-3's worlds, on different days. It must choose, or send times, which ends the question.
