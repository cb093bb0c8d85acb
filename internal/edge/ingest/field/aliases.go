package field

import (
	"fmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/series"
)

// A Sparkplug message that the farm has missed may have been a birth with other aliases. Only the site knows whether its nodes ever change theirs.

var aliasQuestion = &question{
	about:   "Sparkplug data by alias from a node that may have had a birth unseen, and sends no other",
	flag:    "--aliases fixed or --aliases changing",
	marked:  "Rules use that data, marked as unsure,",
	setting: func(g Gateway) string { return g.Aliases },
}

var unstampedQuestion = &question{
	about:   "Sparkplug data by alias through a relay, with no timestamp to show which birth it is of",
	flag:    "--aliases fixed, or its nodes send timestamps",
	marked:  aliasQuestion.marked,
	setting: aliasQuestion.setting,
}

// HasFixedAliases reports whether each of the gateway's aliases stands for the same in every birth.
func (w *Write) HasFixedAliases() bool { return w.declared.Aliases == api.AliasesFixed }

// MayGuessAliases reports whether its credentials are inherited, and the site has not said.
func (w *Write) MayGuessAliases() bool { return w.declared.IsInherited && w.declared.Aliases == "" }

// GuessAlias returns the mark of a reading that goes by the last birth which the farm has seen.
func (w *Write) GuessAlias() series.Guess {
	w.raise(aliasQuestion)
	return series.AliasHolds
}

// GuessUnstamped is GuessAlias for data whose birth may have been another that has yet to come.
func (w *Write) GuessUnstamped() series.Guess {
	w.raise(unstampedQuestion)
	return series.AliasHolds
}

// AliasAdvice ends a sentence about data that waits for a birth.
func (w *Write) AliasAdvice() string {
	if w.declared.Aliases != "" {
		return ""
	}
	return fmt.Sprintf(`. If that gateway's aliases never change, run %s with --aliases fixed`, setCommand(w.in.Farm, w.declared))
}
