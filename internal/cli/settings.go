package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/settings"
)

func settingsCommand() *cobra.Command {
	var edge string
	set := settingsChange("set KEY=VALUE...", "Set some of a farm's settings", cobra.MinimumNArgs(1), func(s *Session, now api.FarmSettings) (string, error) {
		return editSettings(now.Text, edge, s.Args, true)
	})
	unset := settingsChange("unset KEY...", "Leave some settings to the edges' own files again", cobra.MinimumNArgs(1), func(s *Session, now api.FarmSettings) (string, error) {
		return editSettings(now.Text, edge, s.Args, false)
	})
	for _, cmd := range []*cobra.Command{set, unset} {
		cmd.Flags().StringVar(&edge, "edge", "", "only for the edge with this `name`")
	}
	apply := settingsChange("apply FILE", "Replace a farm's settings by a file's, or standard input's for -", cobra.ExactArgs(1), func(s *Session, _ api.FarmSettings) (string, error) {
		text, err := s.readText(s.Args[0])
		if err == nil && strings.TrimSpace(text) == "" { // As a command that has failed leaves it.
			err = errors.New(`the file is empty, so nothing was changed. To leave all settings to the edges' own files, use "windsnap settings revert 0"`)
		}
		return text, err
	})
	revert := settingsChange("revert VERSION", "Put an earlier version in force again", cobra.ExactArgs(1), func(s *Session, now api.FarmSettings) (string, error) {
		return settingsText(now, s.Args[0])
	})
	show := ofFarm("show [VERSION]", "Print a farm's settings as a file, with what each edge runs", cobra.MaximumNArgs(1), showSettings)
	history := ofFarm("history", "List the changes of a farm's settings", cobra.NoArgs, settingsHistory)
	return group("settings", "Keep the settings of a farm's edges at headquarters", show, set, unset, apply, history, revert)
}

// ofFarm makes a command with a flag --farm, which may be left out where there is only one.
func ofFarm(use, short string, args cobra.PositionalArgs, run func(s *Session, farm int) error) *cobra.Command {
	var farm int
	cmd := Command(use, short, args, func(s *Session) error {
		if farm != 0 {
			return run(s, farm)
		}
		fleet, err := s.Fleet(s.Ctx)
		if err != nil {
			return err
		} else if len(fleet.Farms) != 1 {
			return errors.New("say which farm, with --farm")
		}
		return run(s, fleet.Farms[0].ID)
	})
	cmd.Flags().IntVar(&farm, "farm", 0, "the farm's `number`")
	return cmd
}

func editSettings(text, edge string, args []string, sets bool) (string, error) {
	farm, err := settings.ParseFarm(text)
	if err != nil {
		return "", err
	}
	for _, arg := range args {
		key, value, hasValue := strings.Cut(arg, "=")
		key, value = strings.TrimSpace(key), strings.TrimSpace(value)
		switch without := farm.With(edge, key, nil); {
		case sets && hasValue && key != "":
			farm = farm.With(edge, key, &value)
		case sets:
			return "", fmt.Errorf("write each setting as KEY=VALUE, such as link_mbps=2, and not %q", arg)
		case without.Text() == farm.Text():
			return "", fmt.Errorf("headquarters doesn't set %q for %s", arg, cmp.Or(edge, "the whole farm"))
		default:
			farm = without
		}
	}
	return farm.Text(), nil
}

func settingsText(now api.FarmSettings, version string) (string, error) {
	number, err := strconv.Atoi(version)
	i := slices.IndexFunc(now.History, func(v api.SettingsVersion) bool { return v.Version == number })
	switch {
	case err == nil && number == 0:
		return "", nil
	case i < 0:
		return "", fmt.Errorf(`"windsnap settings history" lists no version %s for farm %d`, version, now.Farm)
	}
	return now.History[i].Text, nil
}

func settingsChange(use, short string, args cobra.PositionalArgs, next func(*Session, api.FarmSettings) (string, error)) *cobra.Command {
	var note string
	var waits, yes bool
	cmd := ofFarm(use, short, args, func(s *Session, farm int) error {
		before, err := s.FarmSettings(s.Ctx, farm)
		if err != nil {
			return err
		}
		text, err := next(s, before)
		if err != nil {
			return err
		}
		after, err := s.setSettings(farm, api.SettingsRequest{Text: &text, Note: note, Latest: &before.Latest, Confirm: yes})
		switch {
		case err != nil || s.asJSON:
		case after.Latest == before.Latest:
			s.say("Farm %d has those settings already, as version %d.", farm, after.Version)
		case after.LinkUp:
			s.say("Saved as version %d. Farm %d's edges take it one at a time.", after.Latest, farm)
		default:
			s.say("Saved as version %d. Farm %d gets it when its link is up.", after.Latest, farm)
		}
		if err == nil && waits {
			after, err = s.awaitSettings(after)
		}
		return s.show(after, err, func() {})
	})
	cmd.Flags().StringVar(&note, "note", "", "why, for the history")
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask before a budget that would erase samples")
	cmd.Flags().BoolVar(&waits, "wait", false, "wait until every edge has them, and fail if one undoes them")
	return cmd
}

// setSettings passes headquarters' question on to the person.
func (s *Session) setSettings(farm int, req api.SettingsRequest) (api.FarmSettings, error) {
	after, err := s.SetFarmSettings(s.Ctx, farm, req)
	question, ok := errors.AsType[*api.Error](err)
	if !ok || question.Code != api.CodeNeedsConfirm {
		return after, err
	}
	if req.Confirm = s.confirm(question.Message + ". Go ahead?"); !req.Confirm {
		return after, fmt.Errorf("%s. Nothing was changed; --yes goes ahead without asking", question.Message)
	}
	return s.SetFarmSettings(s.Ctx, farm, req)
}

func (s *Session) awaitSettings(now api.FarmSettings) (api.FarmSettings, error) {
	for version, told := now.Latest, map[string]string{}; ; {
		if i := slices.IndexFunc(now.History, func(v api.SettingsVersion) bool { return v.Version == version }); i >= 0 && now.History[i].Undone != "" {
			return now, fmt.Errorf("version %d has been undone, and the farm goes back to version %d: %s", version, now.Version, now.History[i].Undone)
		} else if now.Latest != version {
			return now, fmt.Errorf("version %d has replaced it meanwhile", now.Latest)
		}
		isDone := now.LinkUp && len(now.Edges) > 0
		for _, edge := range now.Edges {
			if edge.State == api.SettingsUndone {
				return now, fmt.Errorf("%s: %s", edge.Name, strings.Join(edge.Problems, " "))
			}
			if words := strings.TrimSpace(edge.State + ". " + strings.Join(edge.Problems, " ")); told[edge.Name] != words {
				told[edge.Name] = words
				s.note("%s: %s", edge.Name, words)
			}
			isDone = isDone && edge.State == api.SettingsCurrent
		}
		if isDone {
			return now, nil
		} else if !chans.Sleep(s.Ctx, time.Second) {
			return now, errors.New("interrupted: the change goes on")
		}
		var err error
		if now, err = s.FarmSettings(s.Ctx, now.Farm); err != nil {
			return now, err
		}
	}
}

// showSettings prints what "apply" takes, so the rest is comments.
func showSettings(s *Session, farm int) error {
	now, err := s.FarmSettings(s.Ctx, farm)
	if err == nil && len(s.Args) > 0 {
		text, err := settingsText(now, s.Args[0])
		return s.show(text, err, func() { s.say("%s", strings.TrimSpace(text)) })
	}
	return s.show(now, err, func() {
		if now.Version == 0 {
			s.say("# Farm %d's edges go by their own files alone.", farm)
		} else {
			s.say("# Farm %d, version %d. Edges take any other setting from their own files.", farm, now.Version)
		}
		if now.Latest != now.Version {
			s.say("# Version %d has been undone: %s.", now.Latest, oneLine(now.History[0].Undone))
		}
		if !now.LinkUp {
			s.say("# There is no link to the farm, so this may be old.")
		}
		for _, edge := range now.Edges {
			s.say("# %s", oneLine(fmt.Sprintf("%s: %s, with version %d. %s", edge.Name, edge.State, edge.Version, strings.Join(edge.Problems, " "))))
		}
		if now.Text != "" {
			s.say("\n%s", strings.TrimSpace(now.Text))
		}
	})
}

func settingsHistory(s *Session, farm int) error {
	now, err := s.FarmSettings(s.Ctx, farm)
	return s.show(now.History, err, func() {
		columns(s, now.History, "Headquarters has never set this farm's settings.", "VERSION|TIME|BY|NOTE|OUTCOME", func(v *api.SettingsVersion) []any {
			outcome := "replaced"
			if v.Undone != "" {
				outcome = "undone: " + v.Undone
			} else if v.Version == now.Version {
				outcome = "in force"
			}
			return []any{v.Version, when(v.At), v.By, v.Note, outcome}
		})
	})
}
