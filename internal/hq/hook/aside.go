package hook

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
)

// A receiver may refuse one message for what it says, or hang over it, and take all others. Such a message is set
// aside, and so is each later one about the same subjects, which must not overtake it. This file stores them.

// place is a message's entry in a subject's list of those that are aside. Numbers begin at 1.
type place struct {
	Number uint64
	At     sample.Time // The message's.
}

// everything is a subject of each message.
const everything = ""

func asideOf(hookID string) []byte { return index.HookAside.Named(hookID + "/") }

func listOf(hookID, subject string) []byte { return append(asideOf(hookID), "of/"+subject+"/"...) }

func (p place) key(hookID, subject string) []byte {
	return binary.BigEndian.AppendUint64(listOf(hookID, subject), p.Number)
}

func postsAside(hookID string) []byte { return append(asideOf(hookID), "post/"...) }

func (p place) postKey(hookID string) []byte {
	return binary.BigEndian.AppendUint64(postsAside(hookID), p.Number)
}

// subjects names the incident or the link that a message tells of, and the alerts that it lists.
func (p *post) subjects() (all []string) {
	var m api.Delivery
	_ = json.Unmarshal(p.Body, &m) // To send it fails too, and says why.
	if m.Incident.ID != "" {
		all = append(all, incidentSubject(m.Incident.ID))
	}
	if m.Farm != 0 {
		all = append(all, linkSubject(m.Farm))
	}
	for i := range m.Alerts {
		all = append(all, m.Alerts[i].ID)
	}
	return all
}

func incidentSubject(id string) string { return "incident " + id }

// nextAside returns a number that is after those of all the messages that are aside.
func (c *Config) nextAside(hookID string) (uint64, error) {
	var last uint64
	err := c.Archive.ScanBack(archive.Prefix(listOf(hookID, everything)), func(key, _ []byte) bool {
		last = binary.BigEndian.Uint64(key[len(key)-8:])
		return false
	})
	return last + 1, err
}

func (p *post) setAside(b *archive.Batch, hookID string, number uint64) {
	at := place{number, p.At}
	b.If = append(b.If, archive.Condition{Key: at.postKey(hookID), Absent: true})
	p.storeAside(b, hookID, at)
}

func (p *post) storeAside(b *archive.Batch, hookID string, at place) {
	index.Set(b, at.postKey(hookID), p)
	for _, subject := range append(p.subjects(), everything) {
		index.Set(b, at.key(hookID, subject), at)
	}
}

func (c *Config) removeAside(ctx context.Context, hookID string, at place, stored index.Record[post]) error {
	b := archive.Batch{Vital: true, If: []archive.Condition{stored.Unchanged()}, Delete: [][]byte{stored.Key}}
	for _, subject := range append(stored.Value.subjects(), everything) {
		b.Delete = append(b.Delete, at.key(hookID, subject))
	}
	_, err := c.Archive.Write(ctx, &b)
	return err
}

// isBehind reports whether a message about one of some subjects is aside, before a number.
func (c *Config) isBehind(hookID string, number uint64, subjects ...string) (bool, error) {
	for _, subject := range subjects {
		first, err := index.First[place](c.Archive, archive.Prefix(listOf(hookID, subject)))
		if err != nil || first.Value != nil && first.Value.Number < number {
			return err == nil, err
		}
	}
	return false, nil
}

// asideAfter returns the place of the next message, or nil.
func (c *Config) asideAfter(hookID string, number uint64) (*place, error) {
	later := archive.Prefix(listOf(hookID, everything))
	later.From = place{Number: number + 1}.key(hookID, everything)
	next, err := index.First[place](c.Archive, later)
	return next.Value, err
}

// countAside also returns the time of the first.
func (c *Config) countAside(hookID string) (n int, since sample.Time, err error) {
	first, err := c.asideAfter(hookID, 0)
	if first != nil {
		since = first.At
		err = c.Archive.Scan(archive.Prefix(listOf(hookID, everything)), func(_, _ []byte) bool { n++; return true })
	}
	old, oldErr := index.Get[[]post](c.Archive, oldAsideKey(hookID))
	if old.Value != nil {
		n, since = n+len(*old.Value), (*old.Value)[0].At
	}
	return n, since, errors.Join(err, oldErr)
}

// oldAsideKey is where releases up to 0.4.0 keep all of a queue's in one record.
func oldAsideKey(hookID string) []byte { return index.HookPosts.Named(hookID + "/aside") }

func (c *Config) convertAside(ctx context.Context, hookID string) error {
	old, err := index.Get[[]post](c.Archive, oldAsideKey(hookID))
	if old.Value == nil {
		return err
	}
	number, err := c.nextAside(hookID)
	if err != nil {
		return err
	}
	b := archive.Batch{Vital: true, If: []archive.Condition{old.Unchanged()}, Delete: [][]byte{old.Key}}
	for i, message := range *old.Value {
		message.setAside(&b, hookID, number+uint64(i))
	}
	_, err = c.Archive.Write(ctx, &b)
	return err
}
