package link

import "vasterline.dev/vasterline/internal/health"

// Quality is the former name of health.State.
type Quality = health.State

// Former names of constants.
const (
	Down, Suspect, Lossy, Recovering = health.Down, health.Suspect, health.Lossy, health.Recovering
	Avoided, Healthy, HoldDown       = health.Avoided, health.Healthy, health.HoldDown
	Narrow, NarrowMTU                = health.MTULimited, LimitedMTU
)

// Quality is the former name of State.
func (s Selection) Quality() health.State { return s.State() }

// IsSilent is the former name of IsUnresponsive.
func (s Selection) IsSilent() bool { return s.IsUnresponsive() }
