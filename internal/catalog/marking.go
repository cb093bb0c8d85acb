package catalog

// Marking is all that a kind's marks for "no value" depend on. It can be compared.
type Marking struct {
	Named         [mostNoValues]float64
	Count         int // Of those.
	Min, Max      float64
	Class         Class
	IsCoded       bool
	Scale, Offset float64
}

// Marking returns the kind's.
func (k *Kind) Marking() Marking {
	m := Marking{Min: k.Min, Max: k.Max, Class: k.Class, IsCoded: k.Coding != nil}
	m.Count = copy(m.Named[:], k.NoValue)
	m.Scale, m.Offset = k.scaling()
	return m
}

// IsNoValue is Kind's.
func (m *Marking) IsNoValue(v float64) bool {
	if m.Count == 0 && m.Min <= v && v <= m.Max {
		return false
	}
	k := Kind{NoValue: m.Named[:m.Count], Min: m.Min, Max: m.Max, Class: m.Class}
	if m.IsCoded {
		k.Coding = &Coding{Scale: m.Scale, Offset: m.Offset}
	}
	return k.IsNoValue(v)
}
