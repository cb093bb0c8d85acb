// Command running-sum compares three ways to sum a sliding window of panes: how
// many outputs keep their bits after a restart, and what an output costs.
// journal/stages.md has the results.
package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// A method sets out[i], for i from start on, to the sum of the n panes up to i.
type method func(out, panes []float64, start, n int)

func running(out, panes []float64, start, n int) {
	var sum float64
	for i := start; i < len(panes); i++ {
		if sum += panes[i]; i-n >= start {
			sum -= panes[i-n]
		}
		out[i] = sum
	}
}

func afresh(out, panes []float64, start, n int) {
	for i := start; i < len(panes); i++ {
		var sum float64
		for _, v := range panes[max(start, i-n+1) : i+1] {
			sum += v
		}
		out[i] = sum
	}
}

// blocks is the method of internal/stage.
func blocks(out, panes []float64, start, n int) {
	ring, head := make([]float64, n+1), 0.0
	for i, at := start, start%n; i < len(panes); i++ {
		ring[at], head = panes[i], head+panes[i]
		out[i] = ring[at+1] + head
		if at++; at == n {
			for j := n - 2; j > 0; j-- {
				ring[j] += ring[j+1]
			}
			at, head = 0, 0
		}
	}
}

func main() {
	const length, restart = 200_000, 100_003
	rng, panes := rand.New(rand.NewPCG(1, 1)), make([]float64, length)
	for i := range panes {
		panes[i] = 800 + 10*rng.NormFloat64()
	}
	for _, n := range []int{100, 6000} {
		for i, sum := range []method{running, afresh, blocks} {
			first, second := make([]float64, length), make([]float64, length)
			best := time.Hour
			for range 3 {
				began := time.Now()
				sum(first, panes, 0, n)
				best = min(best, time.Since(began))
			}
			sum(second, panes, restart, n)
			differ := 0
			for i := restart + n; i < length; i++ {
				if first[i] != second[i] {
					differ++
				}
			}
			fmt.Printf("%d panes, %s: %.1f ns an output, %.1f%% differ after a restart\n", n, []string{"running", "afresh", "blocks"}[i],
				float64(best)/length, 100*float64(differ)/float64(length-restart-n))
		}
	}
}
