package api

// Trends is what some sensors did in each step of some time.
type Trends struct {
	StepSeconds int `json:"step_s"`
	// Rows go by farm, kind, time, turbine and sensor. A step with no good sample has none.
	Rows []TrendRow `json:"rows"`
}

// TrendRow is one step of one sensor.
type TrendRow struct {
	Time    Time   `json:"time"` // The step's start.
	Farm    int    `json:"farm"`
	Turbine int    `json:"turbine"`
	Sensor  string `json:"sensor"`
	Unit    string `json:"unit,omitempty"`
	// An imported row may lack all but Mean. A direction's Min and Max are the ends of an arc, clockwise.
	Mean      *float32 `json:"mean,omitempty"`
	Min       *float32 `json:"min,omitempty"`
	Max       *float32 `json:"max,omitempty"`
	Deviation *float32 `json:"deviation,omitempty"`
	// Count is of good samples or, for a sensor that reports on change, of the seconds in which its value was known.
	// It is left out if some of the step was Imported.
	Count    int  `json:"count,omitempty"`
	Imported bool `json:"imported,omitempty"`
	// Remove, in an import, takes away the imported value if that has this Mean. A row with no Mean takes away any.
	Remove bool `json:"remove,omitempty"`
}

// TrendCauses names the ten-minute rows of its farm from which an alert's value is calculated.
type TrendCauses struct {
	Sensors  []string `json:"sensors"`
	Turbines []int    `json:"turbines"`
	Since    Time     `json:"since"`
	Until    Time     `json:"until"`
}

// MaxImportedRows is the most that one TrendImport may have.
const MaxImportedRows = 50_000

// TrendImport gives ten-minute values from before windsnap. They replace earlier imports, and never what it has measured.
// A row with no Mean takes an imported one away.
type TrendImport struct {
	Rows []TrendRow `json:"rows"`
}

// TrendsImported counts the rows of an import that were stored, and those that were not since windsnap has its own or, in a removal, has no such value.
type TrendsImported struct {
	Stored   int `json:"stored"`
	Measured int `json:"measured"`
}

// The most that a TrendFileImport may have, as it is sent and once gzip is undone.
const MaxTrendFileMB, MaxTrendTextMB = 50, 250

// TrendFileImport is a SCADA system's CSV of ten-minute values, with the options of "windsnap trends import".
type TrendFileImport struct {
	Name         string            `json:"name"` // Only for messages.
	Data         []byte            `json:"data"`
	Farm         int               `json:"farm,omitempty"`
	Turbine      string            `json:"turbine,omitempty"`
	Zone         string            `json:"zone,omitempty"`
	StampedAtEnd bool              `json:"stamped_at_end,omitempty"`
	Dates        string            `json:"dates,omitempty"`
	Decimal      string            `json:"decimal,omitempty"`
	Columns      map[string]string `json:"columns,omitempty"`
	Remove       bool              `json:"remove,omitempty"`
	DryRun       bool              `json:"dry_run,omitempty"`
}

// TrendFileImported answers that. Only a dry run has a Problem, which refuses a real one.
type TrendFileImported struct {
	File    TrendFile `json:"file"`
	Problem string    `json:"problem,omitempty"`
	TrendsImported
}

// TrendFile is what an import will store of a file, and what it leaves out.
type TrendFile struct {
	Name     string            `json:"name"`
	Values   int               `json:"values"`
	Turbines int               `json:"turbines"`
	Since    Time              `json:"since,omitempty"`
	Until    Time              `json:"until,omitempty"`
	Sensors  []TrendFileSensor `json:"sensors,omitempty"`
	// LeftOut has the headings that name no sensor, and Unknown the keys of Columns that would bring those in.
	LeftOut []string `json:"left_out,omitempty"`
	Unknown []string `json:"unknown,omitempty"`
	// Notes count what else is left out, and Odd lists the first hundred odd lines.
	Notes []string `json:"notes,omitempty"`
	Odd   []string `json:"odd,omitempty"`
}

// TrendFileSensor is one sensor's values in a file. Lowest and Highest are among their means.
type TrendFileSensor struct {
	Sensor  string   `json:"sensor"`
	Unit    string   `json:"unit,omitempty"`
	Figures []string `json:"figures"` // Of mean, min, max and deviation.
	Values  int      `json:"values"`
	Lowest  float32  `json:"lowest"`
	Highest float32  `json:"highest"`
}
