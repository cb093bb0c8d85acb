package export

import (
	"fmt"

	"github.com/windsnap/windsnap/api"
)

// statusRemarks gives the samples' OPC UA status codes.
func statusRemarks(c *api.Contents) (remarks []string) {
	for _, s := range c.StatusCodes[:min(len(c.StatusCodes), mostRemarked)] {
		remarks = append(remarks, fmt.Sprintf("Samples of farm %d, turbine %d%s have the status %s after %s and through %s.",
			s.Farm, s.Turbine, kindNames(c, s.Sensors), s.Words(), s.After, s.Through))
	}
	if len(c.StatusCodes) > mostRemarked {
		remarks = append(remarks, fmt.Sprintf("%s lists more status codes.", manifestFile))
	}
	return remarks
}
