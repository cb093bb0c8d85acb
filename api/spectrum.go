package api

// Spectrum is the frequencies in one stream.
type Spectrum struct {
	Stream Stream `json:"stream"`
	// Problem says why it has none.
	Problem string `json:"problem,omitempty"`
	// From and To are the times of the first and last samples that it is of, in seconds from the alert.
	From float64 `json:"from"`
	To   float64 `json:"to"`
	// Amplitudes are those of sines, in the stream's unit, at each multiple of Step from zero on.
	Amplitudes []float32 `json:"amplitudes,omitempty"`
	Step       float64   `json:"step_hz"`
}
