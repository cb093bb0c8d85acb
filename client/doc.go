// Package client is windsnap's public Go client. A Publisher sends a turbine's samples
// to its farm, and an API calls the HTTP API of a farm or of headquarters.
//
// A gateway connects once, looks its sensors up, and then adds samples and flushes
// them about ten times a second:
//
//	config, err := client.GatewayTLS("/var/lib/gateway")
//	p, err := client.Publish(ctx, client.PublishOptions{Edges: edges, TLS: config, Turbine: 17})
//	defer p.Close(ctx)
//	oil, err := p.Sensors("gearbox oil temp")
//	for now := range time.Tick(100 * time.Millisecond) {
//		err = p.Add(oil, now, readProbe())
//		err = p.Flush(now)
//	}
//
// Once Publish has returned, only Close waits for the network. The Publisher keeps
// what was flushed, moves to another edge machine when its own fails, and resends.
package client
