# Alert rules for one cluster whose nodes are scraped as the job "vasterline". See docs/metrics.md.
groups:
  - name: vasterline-nodes
    rules:
      - alert: VasterlineNodeDown
        expr: up{job="vasterline"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes."}
      - alert: VasterlineNodeNotReady
        expr: vasterline_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} runs but cannot serve. Read its log."}
      - alert: VasterlineCertificateNotRenewed
        expr: vasterline_certificate_expiry_timestamp_seconds - time() < 300 * 86400
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not renewed its certificate for 65 days."}
  - name: vasterline-controller
    rules:
      - alert: VasterlineNoLeader
        expr: absent(vasterline_store_state{state="leader"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No replica leads. PoPs forward on their last routes, and writes are refused."}
      - alert: VasterlineReplicaMissing
        expr: (vasterline_store_intact_voters < vasterline_store_voters) and ignoring (state) vasterline_store_state{state="leader"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A replica is unreachable or recovering. See `vasterline status`."}
      - alert: VasterlineFrequentElections
        expr: max(changes(vasterline_store_term[15m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The Raft term changed more than 5 times in 15 minutes."}
      - alert: VasterlineSlowDisk
        expr: rate(vasterline_store_disk_duration_seconds_sum[5m]) / rate(vasterline_store_disk_duration_seconds_count[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Commits on {{ $labels.instance }} take over 100 ms on average."}
      - alert: VasterlineSlowSolver
        expr: rate(vasterline_planner_solve_duration_seconds_sum[5m]) / rate(vasterline_planner_solve_duration_seconds_count[5m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Route computation on {{ $labels.instance }} takes over 500 ms on average."}
      - alert: VasterlinePlannerErrors
        expr: rate(vasterline_planner_errors_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The planner keeps failing with {{ $labels.reason }}. Read the log of the leader."}
      - alert: VasterlineRolloutStalled
        expr: vasterline_network_outdated_pops{version="epoch"} > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A reporting PoP does not install new routes. The dashboard names it."}
  - name: vasterline-backbone
    rules:
      - alert: VasterlinePopDown
        expr: vasterline_planner_pops{state=~"down|isolated"} > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A PoP is {{ $labels.state }}. See `vasterline events`."}
      - alert: VasterlineNoPopReports
        expr: vasterline_planner_pops{state="unknown"} > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No PoP reports to the leader. They may be forwarding on their last routes."}
      - alert: VasterlinePopWithoutLeader
        expr: vasterline_pop_leader_connected == 0 and on () vasterline_store_state{state="leader"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach the leader and forwards on its last routes."}
      - alert: VasterlinePopStorageErrors
        expr: rate(vasterline_pop_storage_errors_total[5m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot store its state, so it needs the controller to restart."}
      - alert: VasterlinePortDown
        expr: vasterline_pop_port_down == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The port of {{ $labels.instance }} on provider {{ $labels.provider }} is down."}
      - alert: VasterlineProviderImpaired
        expr: sum by (provider) (vasterline_planner_paths{state="up"}) / sum by (provider) (vasterline_planner_paths{state!="unknown"}) < 0.7
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Over 30% of the paths of provider {{ $labels.provider }} are down or degraded."}
      - alert: VasterlineHighUtilization
        expr: vasterline_network_max_utilization_ratio > 0.85
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A {{ $labels.resource }} of provider {{ $labels.provider }} is over 85%. The dashboard names it."}
      - alert: VasterlineNodeOverloaded
        expr: rate(vasterline_drops_total{reason=~"receive_overflow|handshake_overload|send_failed"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps dropping datagrams with {{ $labels.reason }}."}
      - alert: VasterlineInvalidRoutes
        expr: rate(vasterline_drops_total{reason="invalid_segment_list"}[5m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} received invalid routes from an authenticated PoP."}
      - alert: VasterlineCopiedIdentity
        expr: max(vasterline_pop_copied_nodes) > 0
        labels: {severity: warning}
        annotations: {summary: "Two hosts run with one identity. `vasterline status` names it."}
