package lastvalue

import "github.com/windsnap/windsnap/internal/sample"

// Edges that are parted each write what they read of a turbine, so one's change may hold while another's connection vouches for the sensor.

// Foreign is such a time.
type Foreign struct {
	Span    sample.Span
	Voucher uint64 // The process.
	// GivenUp is when the change's own process logged a Lost for it, or zero. A Doubt may be one that it has logged for another process.
	GivenUp sample.Time
}

// ForeignTimes takes a change, and the farm time of the next or sample.Forever. It leaves out where a Lost holds.
func (s *Sensor) ForeignTimes(c *Change, next sample.Time) (list []Foreign) {
	from := max(c.Dated, c.Arrived) + 1
	voucher, givenUp := s.lastAffirm(from-1), sample.Time(0)
	end := func(at sample.Time) {
		if voucher != nil && voucher.Entry.Taker != c.Taker && from < at {
			list = append(list, Foreign{sample.Span{From: from, To: at}, voucher.Entry.Taker, givenUp})
		}
	}
	notices := s.notices.through(next).after(c.Dated)
	for i := range notices {
		switch n := &notices[i]; n.Kind {
		case Lost:
			if givenUp == 0 && n.Entry.Taker == c.Taker {
				givenUp = n.Time
			}
			end(n.Time)
			voucher = nil
		case Affirm:
			end(n.Time)
			voucher, from = n, max(from, n.Time)
		}
	}
	end(next)
	return list
}

// Retractions returns the notices that would take back what connections have said of their own losses and ends, from some time
// until the last Affirm. Each has the Entry of the one that it is for.
func (s *Sensor) Retractions(after sample.Time, lives *Lives) (list []Notice) {
	for _, n := range s.notices.through(s.AffirmedAt(sample.Forever) - 1).after(after) {
		if n.isFindable() {
			n.Kind, n.From = Found, n.Time
			list = append(list, n)
		} else if n.Kind == Doubt && s.isOwnEnd(&n) && !s.isFreed(&n, n.Time) && lives.replayOf(&n) == nil {
			n.Kind = Unbind
			list = append(list, n)
		}
	}
	return list
}

// isOwnEnd reports whether a Doubt is from the connection that vouched last.
func (s *Sensor) isOwnEnd(doubt *Notice) bool {
	affirm := s.lastAffirm(doubt.Time)
	return affirm != nil && affirm.Entry.Taker == doubt.Entry.Taker && doubt.isOf(affirm.Gateway, affirm.Time)
}

// AffirmedAfter returns the time of the first Affirm after some time, or sample.Forever.
func (s *Sensor) AffirmedAfter(t sample.Time) sample.Time { return s.affirms.first(t + 1) }
