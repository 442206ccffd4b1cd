# Input of `promtool test rules`. Each series is healthy for 30 minutes and then shows a fault.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="vasterline",instance="node1"}', values: 1x30 0x40}
    alert_rule_test:
      - {alertname: VasterlineNodeDown, eval_time: 30m}
      - alertname: VasterlineNodeDown
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, job: vasterline, instance: node1}
            exp_annotations: {summary: "node1 does not answer scrapes."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_ready{instance="node1"}', values: 1x30 0x40}
    alert_rule_test:
      - {alertname: VasterlineNodeNotReady, eval_time: 30m}
      - alertname: VasterlineNodeNotReady
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical, instance: node1}
            exp_annotations: {summary: "node1 runs but cannot serve. Read its log."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_certificate_expiry_timestamp_seconds{instance="node1"}', values: 28944000x30 25900000x40}
    alert_rule_test:
      - {alertname: VasterlineCertificateNotRenewed, eval_time: 30m}
      - alertname: VasterlineCertificateNotRenewed
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1}
            exp_annotations: {summary: "node1 has not renewed its certificate for 65 days."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_store_state{state="leader",instance="node1"}', values: 1x30 0x40}
      - {series: 'vasterline_store_state{state="leader",instance="node2"}', values: 0x70}
    alert_rule_test:
      - {alertname: VasterlineNoLeader, eval_time: 30m}
      - alertname: VasterlineNoLeader
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No replica leads. PoPs forward on their last routes, and writes are refused."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_store_intact_voters{instance="node1"}', values: 3x30 2x40}
      - {series: 'vasterline_store_voters{instance="node1"}', values: 3x70}
      - {series: 'vasterline_store_state{state="leader",instance="node1"}', values: 1x70}
    alert_rule_test:
      - {alertname: VasterlineReplicaMissing, eval_time: 30m}
      - alertname: VasterlineReplicaMissing
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1}
            exp_annotations: {summary: "A replica is unreachable or recovering. See `vasterline status`."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_store_term', values: 1x30 2+1x40}
    alert_rule_test:
      - {alertname: VasterlineFrequentElections, eval_time: 30m}
      - alertname: VasterlineFrequentElections
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The Raft term changed more than 5 times in 15 minutes."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_store_disk_duration_seconds_sum{instance="node1"}', values: 0+1x30 50+20x40}
      - {series: 'vasterline_store_disk_duration_seconds_count{instance="node1"}', values: 0+100x70}
    alert_rule_test:
      - {alertname: VasterlineSlowDisk, eval_time: 30m}
      - alertname: VasterlineSlowDisk
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1}
            exp_annotations: {summary: "Commits on node1 take over 100 ms on average."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_planner_solve_duration_seconds_sum{instance="node1"}', values: 0+6x30 220+40x40}
      - {series: 'vasterline_planner_solve_duration_seconds_count{instance="node1"}', values: 0+60x70}
    alert_rule_test:
      - {alertname: VasterlineSlowSolver, eval_time: 30m}
      - alertname: VasterlineSlowSolver
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1}
            exp_annotations: {summary: "Route computation on node1 takes over 500 ms on average."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_planner_errors_total{reason="epoch_log"}', values: 0x30 6000+6000x40}
    alert_rule_test:
      - {alertname: VasterlinePlannerErrors, eval_time: 30m}
      - alertname: VasterlinePlannerErrors
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, reason: epoch_log}
            exp_annotations: {summary: "The planner keeps failing with epoch_log. Read the log of the leader."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_network_outdated_pops{version="epoch"}', values: 0x30 1x40}
    alert_rule_test:
      - {alertname: VasterlineRolloutStalled, eval_time: 30m}
      - alertname: VasterlineRolloutStalled
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, version: epoch}
            exp_annotations: {summary: "A reporting PoP does not install new routes. The dashboard names it."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_planner_pops{state="down"}', values: 0x30 1x40}
      - {series: 'vasterline_planner_pops{state="up"}', values: 8x30 7x40}
    alert_rule_test:
      - {alertname: VasterlinePopDown, eval_time: 30m}
      - alertname: VasterlinePopDown
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical, state: down}
            exp_annotations: {summary: "A PoP is down. See `vasterline events`."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_planner_pops{state="unknown"}', values: 0x30 8x40}
    alert_rule_test:
      - {alertname: VasterlineNoPopReports, eval_time: 30m}
      - alertname: VasterlineNoPopReports
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: critical, state: unknown}
            exp_annotations: {summary: "No PoP reports to the leader. They may be forwarding on their last routes."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_pop_leader_connected{instance="node1"}', values: 0x70}
      - {series: 'vasterline_store_state{state="leader"}', values: 0x30 1x40}
    alert_rule_test:
      - {alertname: VasterlinePopWithoutLeader, eval_time: 30m}
      - alertname: VasterlinePopWithoutLeader
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1}
            exp_annotations: {summary: "node1 cannot reach the leader and forwards on its last routes."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_pop_storage_errors_total{instance="node1"}', values: 0x30 6000+6000x40}
    alert_rule_test:
      - {alertname: VasterlinePopStorageErrors, eval_time: 30m}
      - alertname: VasterlinePopStorageErrors
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1}
            exp_annotations: {summary: "node1 cannot store its state, so it needs the controller to restart."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_pop_port_down{provider="a",instance="node1"}', values: 0x30 1x40}
    alert_rule_test:
      - {alertname: VasterlinePortDown, eval_time: 30m}
      - alertname: VasterlinePortDown
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1, provider: a}
            exp_annotations: {summary: "The port of node1 on provider a is down."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_planner_paths{provider="a",state="up"}', values: 90x30 60x40}
      - {series: 'vasterline_planner_paths{provider="a",state="down"}', values: 10x30 40x40}
    alert_rule_test:
      - {alertname: VasterlineProviderImpaired, eval_time: 30m}
      - alertname: VasterlineProviderImpaired
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, provider: a}
            exp_annotations: {summary: "Over 30% of the paths of provider a are down or degraded."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_network_max_utilization_ratio{provider="a",resource="port"}', values: 0.84x30 0.95x40}
    alert_rule_test:
      - {alertname: VasterlineHighUtilization, eval_time: 30m}
      - alertname: VasterlineHighUtilization
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, provider: a, resource: port}
            exp_annotations: {summary: "A port of provider a is over 85%. The dashboard names it."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_drops_total{reason="receive_overflow",instance="node1"}', values: 0x30 6000+6000x40}
      - {series: 'vasterline_drops_total{reason="second_copy"}', values: 0+6000x70}
    alert_rule_test:
      - {alertname: VasterlineNodeOverloaded, eval_time: 30m}
      - alertname: VasterlineNodeOverloaded
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1, reason: receive_overflow}
            exp_annotations: {summary: "node1 keeps dropping datagrams with receive_overflow."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_drops_total{reason="invalid_segment_list",instance="node1"}', values: 0x30 6000+6000x40}
    alert_rule_test:
      - {alertname: VasterlineInvalidRoutes, eval_time: 30m}
      - alertname: VasterlineInvalidRoutes
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node1, reason: invalid_segment_list}
            exp_annotations: {summary: "node1 received invalid routes from an authenticated PoP."}
  - interval: 1m
    input_series:
      - {series: 'vasterline_pop_copied_nodes{instance="node1"}', values: 0x30 1x40}
    alert_rule_test:
      - {alertname: VasterlineCopiedIdentity, eval_time: 30m}
      - alertname: VasterlineCopiedIdentity
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Two hosts run with one identity. `vasterline status` names it."}
