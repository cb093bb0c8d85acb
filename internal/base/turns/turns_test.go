package turns

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode"
)

// starts queues a second's work for each letter, and returns the second in which each began. Capitals are patient.
func starts(t *testing.T, letters string) map[rune]int {
	var mu sync.Mutex
	var all sync.WaitGroup
	turns, began, started := New(1), time.Now(), map[rune]int{}
	for _, letter := range letters {
		ctx := t.Context()
		if unicode.IsUpper(letter) {
			ctx = Patiently(ctx)
		}
		all.Go(func() {
			turns.Do(ctx, func() {
				mu.Lock()
				started[letter] = int(time.Since(began) / time.Second)
				mu.Unlock()
				time.Sleep(time.Second)
			})
		})
		synctest.Wait()
	}
	all.Wait()
	return started
}

func expectStarts(t *testing.T, letters string, want map[rune]int) {
	synctest.Test(t, func(t *testing.T) {
		if got := starts(t, letters); !maps.Equal(got, want) {
			t.Errorf("they began at %v, want %v", got, want)
		}
	})
}

func TestPatientWorkWaitsButIsNotStarved(t *testing.T) {
	expectStarts(t, "zABCabcdefghij", map[rune]int{
		'z': 0, 'a': 1, 'b': 2, 'c': 3, 'd': 4, 'e': 5, 'f': 6, 'g': 7, 'A': 8, 'h': 8, 'i': 9, 'j': 10, 'B': 11, 'C': 12,
	})
}

func TestNoWorkWaitsForPatientWork(t *testing.T) {
	expectStarts(t, "ABab", map[rune]int{'A': 0, 'a': 0, 'b': 1, 'B': 2})
}

func TestHurriedWorkOvertakesOnlyWhatHasWaitedBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		turns, order := New(1), ""
		for _, letter := range "abcdH" {
			all.Go(func() {
				turns.Do(Hurried(t.Context(), letter == 'H'), func() {
					order += string(letter)
					time.Sleep(time.Minute)
				})
			})
			time.Sleep(400 * time.Millisecond)
		}
		if all.Wait(); order != "abHcd" {
			t.Errorf("they went in the order %s", order)
		}
	})
}
