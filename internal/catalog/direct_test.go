package catalog

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

const (
	directHeader = "name,unit,hz,count,node,register,register type,word order,scale,offset\n"
	directLayout = "farm,turbine,turbine name,address,certificate\n"
)

func TestNodesRegistersAndAddressesSurviveTheirSheets(t *testing.T) {
	sensors := directHeader + `power,kW,10,,ns=2;s={turbine name}.W
blade load,kN,50,2,nsu=urn:maker;s=T{turbine}.Load{n}
brake 1,,1,,ns=2;i=7
brake 2,,1,,ns=2;i=9
oil temp,°C,1,3,,Holding 100,float32,low first,0.1,-40
door,,1,,,input 7 bit 3
fan,,1,2,,coil 4
`
	layout := directLayout + "1,7,North,opc.tcp://plc/ua; modbus://[::1]/3," + strings.Repeat("AB:", 31) + "AB\n1,8,,opc.tcp://plc:1,Unsecured\n1,9\n"
	c, err := Import(nil, strings.NewReader(sensors), strings.NewReader(layout))
	if err != nil {
		t.Fatal(err)
	}
	north := c.Farm(1).Turbine(7)
	server, _ := north.Address(OPCUA)
	device, _ := north.Address(Modbus)
	got := fmt.Sprintln(server, device, north.Certificates, c.Kinds[0].Node(north, 0), c.Kinds[1].Node(north, 1), c.Kinds[2].Nodes,
		c.Kinds[3].Registers, *c.Kinds[3].Coding, c.Kinds[4].Registers, c.Kinds[5].Registers)
	want := "opc.tcp://plc:4840/ua modbus://[::1]:502/3 [" + strings.Repeat("ab", 32) + "] ns=2;s=North.W nsu=urn:maker;s=T7.Load2 [ns=2;i=7 ns=2;i=9] " +
		"[holding 100 holding 102 holding 104] {float32 true 0.1 -40} [input 7 bit 3] [coil 4 coil 5]\n"
	if got != want {
		t.Errorf("got  %swant %s", got, want)
	}
	again, err := Import(c, nil, nil)
	if err != nil || !reflect.DeepEqual(again.Kinds, c.Kinds) || !reflect.DeepEqual(again.Farms, c.Farms) {
		t.Errorf("its own sheets gave %+v, %v", again, err)
	}
}

func TestABadNodeRegisterOrAddressIsRefusedByItsLine(t *testing.T) {
	for _, c := range []struct{ sensor, turbine, want string }{
		{sensor: ",WTUR.W", want: "not an OPC UA node id"},
		{sensor: "3,ns=2;i=1;ns=2;i=2", want: "2 nodes, and the count is 3"},
		{sensor: ",i=5,coil 1", want: "not both"},
		{sensor: ",,40001,int16", want: "usually holding 0"},
		{sensor: ",,holding 1", want: "register type must be"},
		{sensor: ",,holding 65535,float32", want: "0 to 65535"},
		{sensor: ",,coil 1,int16", want: "single bit"},
		{sensor: ",,input 1 bit 16", want: "count from 0"},
		{sensor: ",,input 1,int32,CDAB", want: "high first or low first"},
		{sensor: ",,input 1,int32,,0", want: "can't be 0"},
		{turbine: "10.0.0.1", want: "write an address as"},
		{turbine: "opc.tcp://me:secret@plc", want: "can't hold a user or a password"},
		{turbine: "opc.tcp://plc?password=secret", want: "write an address as"},
		{turbine: "opc.tcp://plc:70000", want: "port"},
		{turbine: "modbus://plc/256", want: "unit"},
		{turbine: "modbus://a;modbus://b", want: "at most"},
		{turbine: "opc.tcp://plc,abcd", want: "SHA-256"},
		{turbine: "modbus://plc,unsecured", want: "no opc.tcp:// address"},
	} {
		sensors, layout := directHeader+"good,,1\nother,,1,"+c.sensor+"\n", directLayout+"1,1\n1,2,,"+c.turbine+"\n"
		_, err := Import(nil, strings.NewReader(sensors), strings.NewReader(layout))
		if got := fmt.Sprint(err); !strings.Contains(got, c.want) || !strings.Contains(got, "sheet, line 3") || strings.Contains(got, "secret") {
			t.Errorf("%s%s: %v", c.sensor, c.turbine, err)
		}
	}
}

func TestARegistersCodingIsNeverPassedOver(t *testing.T) {
	read := func(heading, cell string) (*Catalog, error) {
		return InRows(strings.NewReader("Name,Unit,Hz,Register,Register type,"+heading+"\noil temp,°C,1,holding 0,int32,"+cell), 1, 1)
	}
	if c, err := read("Scale factor,Byte order", "0.1,low first"); err != nil || *c.Kinds[0].Coding != (Coding{Type: "int32", Scale: 0.1, LowWordFirst: true}) {
		t.Errorf("got %+v, %v", c, err)
	}
	for heading, cell := range map[string]string{"Gain": "10", "Divisor": "10", "Decimals": "1", "Word swap": "yes", "Byte order": "DCBA"} {
		if _, err := read(heading, cell); err == nil || !strings.Contains(err.Error(), heading) {
			t.Errorf("%s: %v", heading, err)
		}
	}
	for headings, cells := range map[string]string{"Gain,Word order": "10,high first", "Word swap,Scale": "yes,0.1"} {
		if _, err := read(headings, cells); err == nil {
			t.Errorf("%s are taken", headings)
		}
	}
	if _, err := read("Gain,Description,Checked again", "1,Oil,yes"); err != nil {
		t.Error(err)
	}
}

func TestANodeIDKeepsItsSpaces(t *testing.T) {
	c, err := InRows(strings.NewReader("name,unit,hz,node\noil temp,°C,1, ns=2;s=Oil  Temp "), 1, 1)
	if err != nil || c.Kinds[0].Nodes[0] != "ns=2;s=Oil  Temp" {
		t.Errorf("got %+v, %v", c, err)
	}
}
