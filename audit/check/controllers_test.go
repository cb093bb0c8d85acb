package check_test

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// This file gives the faultless farm turbines that its edges read.

var coolant = signal{story.Coolant, 4, 60, 100, [][2]int{{550, 560}}}

// poll adds turbine 4, which two edges poll at each tick. The farm keeps the first one's answers.
func (f farm) poll() {
	device := &record.Device{Turbine: 4}
	for tick := range ticks {
		for _, connection := range []string{"owner", "standby"} {
			value := coolant.value(tick) + float64(len(device.Answers))/1e6
			device.Answers = append(device.Answers, record.Answer{At: at(tick), Connection: connection, Value: value})
		}
	}
	f.Devices = []*record.Device{device}
	name := stream(4, story.Coolant, 1)
	f.raise("polled", name.Key, 550, api.Float(device.Answers[2*550].Value))
	samples := coolant.samples(250, 850)
	for i := range samples {
		samples[i].Value = api.Float(device.Answers[2*samples[i].Seq].Value)
	}
	d := f.download("polled")
	d.Streams = []record.Stream{{Name: name, Samples: samples}}
	d.Picture.Numbered = []api.TurbineKinds{{Turbine: 4, Kinds: []int{name.Kind}}}
	d.Picture.Provenance.Channels = []api.Channel{{Turbine: 4, Kind: name.Kind, Markers: []api.Markers{{Span: d.Picture.Window}}}}
}

// missPolls takes three ticks out of the polled record, which lists them, and out of some connections' polls.
func (f farm) missPolls(connections ...string) {
	f.drop("polled", 300, 303)
	f.list("polled", 300, 303, "source_silent")
	f.Devices[0].Answers = slices.DeleteFunc(f.Devices[0].Answers, func(a record.Answer) bool {
		return at(300) <= a.At && a.At < at(303) && slices.Contains(connections, a.Connection)
	})
}

// answerSlowly is missPolls for both connections, since the device answers their last polls late. The owner then gets some more answers.
func (f farm) answerSlowly(more int) {
	f.missPolls("owner", "standby")
	d := f.Devices[0]
	d.Answers[2*299].At, d.Answers[2*299+1].At = at(301), at(301)
	d.Answers = slices.Insert(d.Answers, 2*300, slices.Repeat([]record.Answer{{At: at(302), Connection: "owner"}}, more)...)
}

// leaveUnread makes turbine 2 an OPC UA server, to which nobody subscribes for a second.
func (f farm) leaveUnread() {
	f.Gateways[1].Protocol = record.OPCUA
	for _, m := range f.Gateways[1].Messages[150:160] {
		m.Sends, m.Taken = nil, 0
	}
}
