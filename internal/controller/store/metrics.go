package store

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "vasterline_store_"

type metrics struct {
	writeSeconds *prometheus.HistogramVec
	diskSeconds  prometheus.Histogram
}

func newMetrics() metrics {
	buckets := prometheus.ExponentialBuckets(0.001, 4, 8)
	m := metrics{
		writeSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "write_duration_seconds", Help: "Duration of writes submitted to this replica.", Buckets: buckets,
		}, []string{"outcome"}),
		diskSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "disk_duration_seconds", Help: "Duration of group commits to the log and the marker.", Buckets: buckets,
		}),
	}
	for _, label := range []string{"applied", "refused", "unknown"} {
		m.writeSeconds.WithLabelValues(label)
	}
	return m
}

func (m metrics) observeWrite(duration time.Duration, err error) {
	label := "applied"
	if errors.Is(err, ErrRefused) {
		label = "refused"
	} else if err != nil {
		label = "unknown"
	}
	m.writeSeconds.WithLabelValues(label).Observe(duration.Seconds())
}

// Describe implements prometheus.Collector.
func (s *Store) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Store) Collect(output chan<- prometheus.Metric) {
	s.metrics.writeSeconds.Collect(output)
	s.metrics.diskSeconds.Collect(output)
	emitGauge := func(name, help string, value uint64, labels prometheus.Labels) {
		description := prometheus.NewDesc(metricPrefix+name, help, nil, labels)
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
	}
	status := s.Status()
	for _, state := range []State{
		StateLeader, StateFollower, StateElecting, StateNoMajority, StateRecovering, StateDiskStall, StateDiverged, StateFenced, StateRemoved, StateStopped,
	} {
		var value uint64
		if state == status.State {
			value = 1
		}
		emitGauge("state", "1 for the current state of this replica.", value, prometheus.Labels{"state": string(state)})
	}
	voterCount, intactCount := status.countVoters(0)
	emitGauge("voters", "Voting replicas.", voterCount, nil)
	emitGauge("intact_voters", "Voting replicas that are reachable, and neither recovering nor stalled.", intactCount, nil)
	emitGauge("generation", "Restore generation.", uint64(status.Generation), nil)
	emitGauge("term", "Raft term.", status.Term, nil)
	emitGauge("commit_index", "Highest log index known to be committed.", status.CommitIndex, nil)
	emitGauge("applied_index", "Highest log index applied to the state machine.", status.AppliedIndex, nil)
}
