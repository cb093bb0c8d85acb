package edge

import (
	"context"
	"fmt"

	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (backend) ReadTrends(context.Context, store.Query, func(*trend.Row) error) error {
	return fmt.Errorf("%w: only headquarters has trends", model.ErrRefused)
}
