// Package direct has edges read turbines themselves, by a protocol such as OPC UA or Modbus.
//
// The primary of a turbine's lane is the owner of its connection, and the lane's standby is the connection's too.
// Both are connected, and each holds what it gets until some edge has that time on two disks. One of them writes: the first that hears
// the turbine. The other writes only the sensors that it alone reads. When it takes over, it reads the farm's logs, and writes what those lack of all that it holds.
//
// Each puts a message in its spool before it does anything else with it. After a crash it writes what the farm lacks of those.
//
// Edges go by each other's Status, which may be out of date. That costs only time or work: what nobody has written is still held,
// and a sample that two have written is read once.
//
// The standby writes any sample that the owner has not got within 0.5 s, to its own log if the
// owner is out of reach. When an edge that was cut off is back, a value that only it saw is added.
// Of two Modbus polls for one time, the others' stands. It takes back its marks for what it alone has missed (regrets.go).
// If an import has changed a sensor's register, node, scale or address meanwhile, what it read of
// that sensor after the import is left out.
//
// None of that is done for a writer that is only short of time, and still in reach. Its messages are then written once, in order,
// and the standby just holds its own (load.go). Once an edge holds too much, its fullest connections wait, and leave the rest in their devices' queues.
//
// After an import, both old connections go on for a few seconds with the sensors whose node or
// register is unchanged, unless the address or a certificate has gone.
// If only some of its nodes change, the edges keep their OPC UA sessions.
//
// # OPC UA
//
// A node whose "on change" cell is empty gets a sample each second while it is quiet. Those go by
// the clock of its own changes or, until its first, of the server's other nodes.
// If all sensors report on change, a clock that is over 10 minutes behind is corrected by the times
// at which the server publishes.
// A value that returns from a failure with an older time, that of its last change, is dated by its
// publishing. If keep-alives are over 0.5 s apart, the edge also subscribes to the server's clock.
// Where that is refused, a steady value is heard only with each keep-alive. Requests are made to
// fit the server's limits.
//
// # Modbus
//
// Slower registers are read between the polls of faster ones. A request that is refused is split
// until the registers at fault are found, and joined again when they answer.
// After a hang-up, or an answer that does not fit, it is tried once on a new connection, for which
// the device has 0.5 s. One that hangs up within each poll is waited for, and the poll goes on
// where it was.
// The registers of a request that got no answer, a slow refusal or a hang-up are then asked for
// singly on another connection.
package direct
