# Sensors of the farm

## The problem

A met mast or a substation had to be entered as a turbine. It then got every sensor whose row named no model, counted as a turbine everywhere, and no other turbine's rule could use it.
So `only within 10s after busbar voltages below 30 kV` could not be written.

## In the catalogue

| Design | For | Against |
|---|---|---|
| A third sort of place, beside farm and turbine | Nothing can take it for a turbine | Logs, lanes, clocks, gateways' rights, pieces and stream names all go by a turbine's number |
| Turbine 0 | No number to choose | Zero means "the farm" in every alert key. A mast and a substation have their own addresses and clocks |
| **A flag on an entry among the turbines** | Every path of samples works as it is, also on a farm of the release before | Each place that counts or names turbines must look at the flag |

None of the others was built. A sensor belongs to one station of a farm, and has a name that no turbine's has. So a name alone says whose it is, and the language needed no new words.
It also keeps a snapshot's causes one block of turbines by kinds: adding the station to it adds exactly the station's streams.

## In the engine

Such a rule could have run as one task for the farm, as rules across turbines do, with no other change. But all its raw samples would go to one edge, and one silent turbine would hold up the others' alerts.
So each turbine keeps its task, which reads the station's channel too. Six places took a task's input for its own turbine's: late spans in the task and in the ledger, unsealing, securing, bindings and routing.
Reading found five. The stories found routing: an edge passed over the tasks of turbines that it had no lane of, so alerts were missed unless the two happened to share an edge.

A rule across turbines that goes by a station is not split, since a prefix stage takes its markers by its turbine's number.
