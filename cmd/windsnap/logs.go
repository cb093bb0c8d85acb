package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/base/version"
)

// withLogs gives a service its structured log, on standard error.
func withLogs(cmd *cobra.Command) *cobra.Command {
	var format, level string
	cmd.Flags().StringVar(&format, "log", "text", "the log's format: text (key=value) or json")
	cmd.Flags().StringVar(&level, "log-level", "info", "debug, info, warn or error")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		var least slog.Level
		if least.UnmarshalText([]byte(level)) != nil {
			return fmt.Errorf("--log-level is debug, info, warn or error, and not %q", level)
		}
		switch options := (&slog.HandlerOptions{Level: least}); format {
		case "text":
			slog.SetDefault(slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options)))
		case "json":
			slog.SetDefault(slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options)))
		default:
			return fmt.Errorf("--log is text or json, and not %q", format)
		}
		slog.Info("starting", "role", cmd.Name(), "version", version.String())
		return nil
	}
	return cmd
}
