package export

import (
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
)

// unsureRemarks says which values may be out of date.
func unsureRemarks(cat *api.Catalog, c *api.Contents) (remarks []string) {
	for _, u := range c.Unsure[:min(len(c.Unsure), mostRemarked)] {
		remarks = append(remarks, fmt.Sprintf("Values of %s are UNSURE after %s and through %s: they are in doubt since %s. %s",
			sensorsAt(cat, c, u.Farm, u.Turbine, u.Sensors), u.After, u.Through, u.Since, u.Detail))
	}
	if len(c.Unsure) > mostRemarked {
		remarks = append(remarks, fmt.Sprintf("%s marks the values of more streams.", streamsFile))
	}
	return remarks
}

// whyUnsure returns the reasons for which a stream's value is, at any time.
func whyUnsure(c *api.Contents, id api.Stream) string {
	var reasons []string
	for i := range c.Unsure {
		if u := &c.Unsure[i]; u.Covers(id) && !slices.Contains(reasons, u.Reason) {
			reasons = append(reasons, u.Reason)
		}
	}
	return strings.Join(reasons, " ")
}
