package main

import (
	"bufio"
	"fmt"
	"net/http"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A gateway sends the same few messages again and again. The edge moves their times on.
const messages = 10

// A message that is not HTTP begins with its lane and its size, as u32.
const headerSize = 8

func header(lane, size int) []byte {
	return le.AppendUint32(le.AppendUint32(nil, uint32(lane)), uint32(size))
}

func startGateways(lanes []*Lane) {
	sent := make([][messages][]byte, len(lanes))
	for i, l := range lanes {
		for n := range messages {
			body, _ := l.Message(n)
			head := header(i, len(body))
			if l.Protocol == sim.Line {
				head = fmt.Appendf(nil, "POST /api/v2/write?%d HTTP/1.1\r\nHost: e\r\nContent-Length: %d\r\n\r\n", i, len(body))
			}
			sent[i][n] = append(head, body...)
		}
	}
	for edge := range *edges {
		dial(edge, plainPort).Close()
	}
	start := time.Now().Truncate(time.Second).Add(2 * time.Second)
	for i, l := range lanes {
		go l.send(sent[i], start)
	}
}

// send returns when the edge has gone.
func (l *Lane) send(sent [messages][]byte, start time.Time) {
	port := plainPort
	if l.Protocol == sim.Line {
		port = httpPort
	}
	c := dial(l.T.ID%*edges, port)
	answers := bufio.NewReader(c)
	var err error
	for n := 0; err == nil; n++ {
		time.Sleep(time.Until(start.Add(time.Duration(l.T.Phase + sample.Time(n)*sim.BatchEvery))))
		if _, err = c.Write(sent[n%messages]); err == nil && port == httpPort {
			var answer *http.Response
			if answer, err = http.ReadResponse(answers, nil); err == nil {
				err = answer.Body.Close()
			}
		}
	}
}
