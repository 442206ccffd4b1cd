# 120 PoPs under 100,000 packets a second. run.sh starves them from 6 to 12 s.
name: starvation
seed: 47
duration: 28s
controllers: 5
underlay: {pops: 120, path_capacity_mbps: 80, port_capacity_mbps: 400}
sites: {count: 9000, tenants: 300, zipf_exponent: 0.8}
traffic:
  - {name: calls, class: voice, pairs: zipf, zipf_exponent: 1.1, flows: 600, packets_per_second: 50, packet_bytes: 200, bidirectional: true}
  - {name: quotes, class: trading, flows: 10, packets_per_second: 100, packet_bytes: 160, bidirectional: true}
  - {name: mesh, class: default, pairs: all_pops, packets_per_second: 2, packet_bytes: 80}
  - {name: uploads, class: bulk, pairs: zipf, zipf_exponent: 1.1, flows: 100, packets_per_second: 100, packet_bytes: 1200}
# These change nothing. Each starts a window for which the report counts lost packets.
events:
  - {at: 1s, action: set_access, pop: iad, sites_percent: 0.001, add_delay_ms: 0}
  - {at: 5s, action: set_access, pop: iad, sites_percent: 0.001, add_delay_ms: 0}
  - {at: 12s, action: set_access, pop: iad, sites_percent: 0.001, add_delay_ms: 0}
  - {at: 13500ms, action: set_access, pop: iad, sites_percent: 0.001, add_delay_ms: 0}
  - {at: 15s, action: set_access, pop: iad, sites_percent: 0.001, add_delay_ms: 0}
  - {at: 18s, action: set_access, pop: iad, sites_percent: 0.001, add_delay_ms: 0}
