package log

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// remakeTable makes a damaged table of an index again from its tail, and returns its blob. It returns nil if the tail may lack some of the part.
func (l *Log) remakeTable(s *segment, p *part) []byte {
	data, err := durable.Read(l.opts.FS, l.path(s.tailName()))
	if err != nil {
		return nil
	}
	var list []*record
	var scratch []byte
	for at, last := 0, Stamp(0); last != s.last; {
		f, ok := parseFrame(data[at:], s.first)
		if !ok {
			return nil
		}
		if f.Turbine == p.Turbine {
			if !f.whole {
				return nil
			}
			if scratch = appendFrame(scratch[:0], f.record, int64(at), s.first, f.synced); len(scratch) != f.size { // That notes its bundles.
				return nil
			}
			list = append(list, f.record)
		}
		at, last = at+f.size, f.stamp
	}
	table, at := appendBlob(nil, appendRows(le.AppendUint32(nil, 0), list))
	if at.Size == p.Table.Size {
		err = l.overwrite(s.blockName(), table, s.bodyAt+p.Table.At) // If this fails, the next read makes it again.
	}
	l.trouble(records.DiskFailed, "part of an index of the sample log was damaged, and has been made again", "file", s.blockName(), "err", err)
	return table
}

func (l *Log) overwrite(name string, data []byte, at int64) error {
	file, err := l.opts.FS.OpenReadWrite(l.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, at)
	return errors.Join(err, file.Sync(), file.Close())
}
