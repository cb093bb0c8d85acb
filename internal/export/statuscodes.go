package export

import (
	"fmt"

	"github.com/windsnap/windsnap/api"
)

// statusRemarks gives the samples' OPC UA status codes.
func statusRemarks(cat *api.Catalog, c *api.Contents) (remarks []string) {
	for _, s := range c.StatusCodes[:min(len(c.StatusCodes), mostRemarked)] {
		remarks = append(remarks, fmt.Sprintf("Samples of %s have the status %s after %s and through %s.",
			sensorsAt(cat, c, s.Farm, s.Turbine, s.Sensors), s.Words(), s.After, s.Through))
	}
	if len(c.StatusCodes) > mostRemarked {
		remarks = append(remarks, fmt.Sprintf("%s lists more status codes.", manifestFile))
	}
	return remarks
}
