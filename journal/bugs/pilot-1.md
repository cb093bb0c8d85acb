# pilot-1: After an edge's planned restart, Mosquitto's client never connects again

**Found by** an independent test of the product as a site would first use it.

- **Steps:** Send with `mosquitto_pub -l -q 1` (2.0.11, OpenSSL 3, as in Debian 12). Give the edge SIGTERM, and start it again. Overheat the turbine 15 s later.
- **Expected:** The client is back in a second, as it is when a Mosquitto broker with TLS restarts. The alert rings.
- **Got:** Its network thread ends. It goes on running, prints nothing, and sends nothing. There is no alert, on MQTT 3.1.1 or 5. On the pilot site, the runbook's restart silenced all six such clients for good. A `silent` rule did show that. A broker's bridge does reconnect. The client of 2.0.20 fails too.
- **Also** with no restart (`alone`): the edge closes the connection after 8 s without two disks, to ask for a resend. Only 2.0.20 on MQTT 5 came back from that.
- **Control:** No restart, and no pause.
- **Cause:** `Serve` in internal/edge/ingest/mqtt/server.go never closes its `tls.Conn`. `mtls.Serve` closes the bare socket, and so does `answer` in connection.go. With no close_notify, OpenSSL 3 says "unexpected eof", which libmosquitto takes as fatal.
- **Trial fix:** Sending close_notify in both places passed both scripts. After the 8 s close, 2.0.11 on MQTT 5 still stayed away, probably for the DISCONNECT packet. The script doesn't judge that client.
- **Elsewhere:** Takeovers, keep-alive timeouts and malformed packets close the same way. Any gateway built on libmosquitto's own loop may do the same. The manual could warn that a killed edge needs the gateway's own retry.

**Open.** No fix is in force.
