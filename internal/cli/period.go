package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const timeFormatHelp = "A TIME is an age such as 10m or 7d, or a time such as 14:05, \"2027-01-08 14:05\" or 2027-01-08T14:05:00+01:00.\n" +
	"Without an offset it is UTC, like the output."

// parseTime takes a time of day as the last one before now.
func parseTime(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	ageText := strings.TrimSuffix(text, " ago")
	if age, err := time.ParseDuration(ageText); err == nil {
		return now.Add(-age.Abs()), nil
	}
	if dayCount, err := strconv.ParseUint(strings.TrimSuffix(ageText, "d"), 10, 16); err == nil && strings.HasSuffix(ageText, "d") {
		return now.AddDate(0, 0, -int(dayCount)), nil
	}
	text = strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
		if parsed, err := time.Parse(layout, now.UTC().Format(time.DateOnly)+"T"+text); err == nil {
			const day = 24 * time.Hour
			return now.Add(-(now.Sub(parsed) + 2*day) % day), nil
		}
	}
	return time.Time{}, errors.New("expected an age such as 10m or 7d, or a time such as 14:05 or 2027-01-08T14:05:00Z")
}

func addTimeFlag(command *cobra.Command, target **timestamppb.Timestamp, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		parsed, err := parseTime(text, time.Now())
		*target = timestamppb.New(parsed)
		return err
	})
}

func addPeriodFlags(command *cobra.Command, since, until **timestamppb.Timestamp) {
	addTimeFlag(command, since, "since", "list nothing that ended before this `TIME`")
	addTimeFlag(command, until, "until", "list nothing that began after this `TIME`")
	command.Long = command.Short + ".\n\n" + timeFormatHelp
}
