package network

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/planner"
)

const maxEvents = 4096

func (s service) filterEvents(snapshot *planner.Snapshot, request *vasterlinev1.ListEventsRequest) (*vasterlinev1.ListEventsResponse, error) {
	_, err := selectByName(snapshot.PoPs, "PoP", request.Pop)
	if err := cmp.Or(err, validatePeriod(request.Since, request.Until)); err != nil {
		return nil, err
	}
	var events []*vasterlinev1.NetworkEvent
	for id, event := range s.History.AllEvents {
		if id <= request.AfterId || len(events) == int(min(cmp.Or(request.Limit, maxEvents), maxEvents)) {
			break
		}
		at := event.Time.AsTime()
		if !at.Before(request.Since.AsTime()) && (request.Until == nil || !at.After(request.Until.AsTime())) &&
			(request.Pop == "" || slices.Contains(event.Pops, request.Pop)) {
			events = append(events, event)
		}
	}
	slices.Reverse(events)
	return &vasterlinev1.ListEventsResponse{Events: events}, nil
}

func validatePeriod(since, until *timestamppb.Timestamp) error {
	if since != nil && until != nil && since.AsTime().After(until.AsTime()) {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("since (%s) is after until (%s)", since.AsTime().Format(time.RFC3339), until.AsTime().Format(time.RFC3339)))
	}
	return nil
}
