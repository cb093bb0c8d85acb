package direct

// A long backlog comes in several messages. Until the last, some sensors may have none of its span.

// parts is the messages of one span. The reader's mutex guards it.
type parts struct {
	unkept int
	last   *held // Nil until that has come.
}

// noteParts takes each message. It needs the mutex held.
func (r *reader) noteParts(m *held) {
	if r.parts == nil && m.IsPart {
		r.parts = new(parts)
	}
	if m.parts = r.parts; m.parts != nil {
		m.parts.unkept++
	}
	if m.parts != nil && !m.IsPart {
		m.parts.last, r.parts = m, nil
	}
}

// noteKept takes a message that this edge has got onto two disks. A span is kept only with all its parts. It needs the mutex held.
func (r *reader) noteKept(m *held) {
	wasKept := m.kept
	if m.kept = true; m.parts == nil {
		r.kept = r.with(r.kept, m)
		return
	}
	if !wasKept {
		m.parts.unkept--
	}
	if m.parts.unkept == 0 && m.parts.last != nil {
		r.kept = r.with(r.kept, m.parts.last)
	}
}
