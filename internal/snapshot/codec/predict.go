package codec

import "math"

// A predictor expects a sensor's next change to be a weighted sum of these terms.
const (
	termSlow     = iota // From the last value to a slow average,
	termFast            // and to a fast one.
	termCommon          // How all earlier sensors surprised their predictors in this row,
	termEarlier         // and in the row before.
	termPartner         // How one earlier sensor did,
	termPartner2        // and another.
	termLags            // The sensor's own last changes, the latest first.

	maxLags  = 32
	maxTerms = termLags + maxLags
)

type predictor struct {
	precision int // Weights are multiples of 2 to the minus this.
	weights   [maxTerms]int64
	terms     int // The rest have no weight.
	gain      int // The error's size over that of a change, in quarter powers of two.
}

// firstPredictor suits a noisy level, and serves columns too short to fit one to.
var firstPredictor = predictor{precision: 3, weights: [maxTerms]int64{termFast: 5}, terms: termFast + 1}

func (c *coder) predictor(p predictor) predictor {
	p.precision, p.terms = int(c.below(uint64(p.precision), 24)), int(c.below(uint64(p.terms), maxTerms+1))
	p.gain = int(c.below(uint64(p.gain+60), 64)) - 60
	model := sizes{last: max(p.precision-2, 0)}
	for i := range p.weights {
		if i < p.terms {
			p.weights[i] = min(max(c.number(&model, p.weights[i]), -1<<40), 1<<40)
		} else {
			p.weights[i] = 0
		}
	}
	return p
}

func (p *predictor) floats() (weights [maxTerms]float64) {
	unit := math.Ldexp(1, -p.precision)
	for i, w := range p.weights[:p.terms] {
		weights[i] = float64(float64(w) * unit)
	}
	return weights
}

// quarters returns 2 to the power of a quarter of n.
func quarters(n int) float64 {
	return math.Ldexp([...]float64{1, 1.189207115, 1.414213562, 1.681792831}[n&3], n>>2)
}

// level follows one sensor's averages.
type level struct {
	last, slow, fast float64
	seen             float64
}

func newLevel(x float64) level { return level{x, x, x, 1} }

// add weighs the first values evenly, so that a short piece has good averages.
func (l *level) add(x float64) {
	slow, fast := 1.0/64, 1.0/6
	if l.seen++; l.seen < 64 {
		slow = 1 / l.seen
		fast = max(fast, slow)
	}
	l.last, l.slow, l.fast = x, l.slow+float64((x-l.slow)*slow), l.fast+float64((x-l.fast)*fast)
}

// moments are the sums of products of the terms and, last, of the change that they predict.
type moments struct {
	sums [maxTerms + 1][maxTerms + 1]float64
	rows float64
	lags int // The sums of further ones are zero.
}

// used ranges over the places of the sums that may not be zero.
func (m *moments) used(yield func(int) bool) {
	for i := range termLags + m.lags {
		if !yield(i) {
			return
		}
	}
	yield(target)
}

const target = maxTerms

func dot(a, b []float64) float64 {
	var s0, s1, s2, s3 float64
	b = b[:len(a)]
	i := 0
	for ; i < len(a)-3; i += 4 {
		s0, s1, s2, s3 = s0+float64(a[i]*b[i]), s1+float64(a[i+1]*b[i+1]), s2+float64(a[i+2]*b[i+2]), s3+float64(a[i+3]*b[i+3])
	}
	for ; i < len(a); i++ {
		s0 += float64(a[i] * b[i])
	}
	return s0 + s1 + s2 + s3
}

// measure starts afresh. It takes changes with maxLags zeros before them, and the other terms by row.
func (m *moments) measure(changes []float64, others *[termLags][]float64, lags int) *moments {
	rows := len(changes) - maxLags
	for i := range m.used {
		clear(m.sums[i][:])
	}
	m.rows, m.lags = float64(rows), lags
	lagged := func(lag int) []float64 { return changes[maxLags-lag:][:rows] }
	place := func(lag int) int {
		if lag == 0 {
			return target
		}
		return termLags + lag - 1
	}
	set := func(i, j int, v float64) { m.sums[i][j], m.sums[j][i] = v, v }
	for apart := range lags + 1 {
		sum := dot(lagged(0), lagged(apart))
		for lag := 0; lag+apart <= lags; lag++ {
			set(place(lag), place(lag+apart), sum)
			sum -= float64(lagged(lag)[rows-1] * lagged(lag + apart)[rows-1])
		}
	}
	for i, term := range others {
		if term == nil {
			continue
		}
		for lag := range lags + 1 {
			set(i, place(lag), dot(term, lagged(lag)))
		}
		for j, other := range others[:i+1] {
			if other != nil {
				set(i, j, dot(term, other))
			}
		}
	}
	return m
}

func (m *moments) add(o *moments) {
	m.rows, m.lags = m.rows+o.rows, max(m.lags, o.lags)
	for i := range o.used {
		for j := range o.used {
			m.sums[i][j] += o.sums[i][j]
		}
	}
}

// leastError keeps a perfect fit from looking infinitely good.
const leastError = 1e-9

// meanSquare returns a predictor's error.
func (m *moments) meanSquare(p *predictor) float64 {
	weights, sum := p.floats(), m.sums[target][target]
	for i, w := range weights[:p.terms] {
		sum += float64(w * (dot(weights[:p.terms], m.sums[i][:]) - 2*m.sums[i][target]))
	}
	return max(sum/m.rows, leastError)
}

// bits returns what a predictor's errors cost over some rows, up to a constant.
func (m *moments) bits(p *predictor, rows float64) float64 {
	return float64(rows / 2 * log2(m.meanSquare(p)))
}

// fit solves for the weights by Cholesky's method, leaving out each term that would
// not save its own cost.
func (m *moments) fit() predictor {
	var lower [maxTerms][maxTerms]float64
	var explained [maxTerms]float64
	kept := make([]int, 0, maxTerms)
	left, worth := m.sums[target][target], float64(0.5*log2(m.rows))+3
	for _, i := range fitOrder {
		if i >= termLags+m.lags {
			continue
		}
		n := len(kept)
		row := lower[n][:]
		for k, j := range kept {
			row[k] = (m.sums[i][j] - dot(row[:k], lower[k][:])) / lower[k][k]
		}
		own := m.sums[i][i] - dot(row[:n], row)
		if own <= float64(m.sums[i][i]*1e-9)+1e-12 {
			continue
		}
		row[n] = math.Sqrt(own)
		explained[n] = (m.sums[i][target] - dot(row[:n], explained[:])) / row[n]
		after := max(left-float64(explained[n]*explained[n]), float64(leastError*m.rows))
		if float64(m.rows/2*log2(left/after)) > worth || m.rows*(left-after) > 1.4*worth*after {
			kept, left = append(kept, i), after
		}
	}
	var weights [maxTerms]float64
	p, largest := predictor{}, leastError
	for k := len(kept) - 1; k >= 0; k-- {
		sum := explained[k]
		for j := k + 1; j < len(kept); j++ {
			sum -= float64(lower[j][k] * weights[kept[j]])
		}
		weights[kept[k]], p.terms, largest = sum/lower[k][k], max(p.terms, kept[k]+1), largest+m.sums[kept[k]][kept[k]]
	}
	// Rounding the weights may cost about as much as one more bit for each would.
	p.precision = min(max(int(log2(largest/float64(len(kept)+1)*m.rows/max(left, leastError)/12)/2+0.5), 0), 23)
	for i, w := range weights[:p.terms] {
		p.weights[i] = min(max(rounded(math.Ldexp(w, p.precision)), -1<<40), 1<<40)
	}
	p.gain = min(max(int(math.Round(2*log2(m.meanSquare(&p)*m.rows/max(m.sums[target][target], leastError)))), -60), 3)
	return p
}

// fitOrder tries the terms that usually matter most first.
var fitOrder = func() []int {
	order := []int{termFast, termLags, termLags + 1, termSlow, termPartner, termCommon, termPartner2, termEarlier}
	for i := termLags + 2; i < maxTerms; i++ {
		order = append(order, i)
	}
	return order
}()
