package ingesttest

import "github.com/windsnap/windsnap/internal/sample"

// Qualities is what gateways write for a quality, and what it must mean in every format.
// Each is written as JSON and line protocol both have it: text is in quotes.
var Qualities = []struct {
	Written string
	Means   sample.Quality
}{
	{`"good"`, 0},
	{`"Uncertain"`, sample.Uncertain},
	{`"BAD"`, sample.Bad},
	{`"stale"`, sample.Uncertain},
	// Telegraf's OPC UA inputs. A status that its library has no name for is a bare number.
	{`"OK (0x0)"`, 0},
	{`"The operation succeeded. StatusGood (0x0)"`, 0},
	{`"The value has been overridden. StatusGoodLocalOverride (0x960000)"`, 0},
	{`"Whatever was updating this value has stopped doing so. StatusUncertainLastUsableValue (0x40900000)"`, sample.Uncertain},
	{`"StatusBadSensorFailure (0x808C0000)"`, sample.Bad},
	{`"0x480"`, 0},
	{`"0x40940600"`, sample.Uncertain},
	{`"0x808C0400"`, sample.Bad},
	// OPC UA's names and numbers.
	{`"GoodClamped"`, 0},
	{`"Bad_NotConnected"`, sample.Bad},
	{`1083179008`, sample.Uncertain},
	{`2156658688`, sample.Bad},
	{`-2138308608`, sample.Bad},
	// OPC Classic and Sparkplug.
	{`192`, 0},
	{`"192"`, 0},
	{`216`, 0},
	{`68`, sample.Uncertain},
	{`500`, sample.Uncertain},
	{`24`, sample.Bad},
	{`0`, sample.Bad},
	// Kepware.
	{`true`, 0},
	{`false`, sample.Bad},
}
