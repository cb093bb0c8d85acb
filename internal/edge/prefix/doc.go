// Package prefix runs the leading steps of rules across turbines, for each turbine on its own edge, and once for
// all the rules that begin with the same steps. Their outputs go to the merging tasks on derived channels.
//
//	source stages --> prefix stage, turbine 1, edge a --+
//	source stages --> prefix stage, turbine 2, edge b --+--> a rule's merging task, on any edge
//
// To a task, a derived channel is like a raw one: pushes, a fetch for what it has missed, and markers in band.
//
// A stage calculates in passes (pass.go). Each reads the raw channels from some start, and keeps a history of its outputs.
// A stage never decides that a pass is out of date. The merging task knows of all that can change its input, and
// each of its runs, a review too, has a new pass begun by its first fetch (fetch.go). It takes nothing from an older one.
// A pass that reaches the present goes live: it follows the raw pushes, and pushes its own outputs. Once a newer one
// gives the same, it ends. So a stage has one pass, but for a while after a rule has started.
//
//   - A prefix stage (edge/prefix) runs on the primary of its turbine's sensors, once for all rules that begin with the same
//     steps. It keeps 45 s of each step's outputs, and more for an open window.
//   - A derived channel is keyed by prefix and turbine, and its rows are numbered by their time. It also brings its raw
//     channels' holes, so an alert names the same missing input as if the rule were one task.
//   - A stage calculates in numbered passes over its raw channels. Each run of a task, a review too, has a new pass begun, and
//     takes nothing from an older one. That is how late samples reach a prefix. A pass that reaches the present pushes its
//     outputs, and ends the one before it. A new rule has a pass of its own until its windows have filled.
//   - A stage keeps nothing that it can't rebuild. After a failover, it reads its windows again from the logs, and the task
//     waits for that.
//   - Markers go from source stage to prefix stage to task, behind the data. Each step passes one on when all its own channels
//     have shown it. A seal's sum runs through all turbines in order, so the task then has each stage in turn add its window,
//     from its own history. A stage that has had no marker refuses, and the seal lists its turbine as "unmarked".
package prefix
