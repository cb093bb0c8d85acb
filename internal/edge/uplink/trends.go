package uplink

import "context"

// passOnTrends hands a message to Options.Trends, which the first one starts.
func (s *session) passOnTrends(ctx context.Context, message []byte) {
	if message == nil || s.Trends == nil {
		return
	}
	if s.trends == nil {
		received := make(chan []byte, 4)
		s.trends = received
		s.work.Go(func() error {
			s.Trends(ctx, s.conn, received)
			return nil
		})
	}
	select {
	case s.trends <- message:
	default: // At most a question and an answer are on their way.
	}
}
