# Providers flap at several rates, twice during an election.
name: flapping
seed: 101
duration: 125s
controllers: 3
underlay: {pops: 12, path_capacity_mbps: 20, port_capacity_mbps: 60}
sites: {count: 300, tenants: 6}
config_load: {clients: 4, writes_per_second: 10, reads_per_second: 40}
traffic:
  - {name: calls, class: voice, pairs: zipf, flows: 24, bidirectional: true}
  - {name: broadcasts, class: voice, flows: 8}
  - {name: orders, class: trading, flows: 4, bidirectional: true}
  - {name: reachability, pairs: all_pops, packets_per_second: 2, packet_bytes: 64}
  - {name: sparse, flows: 150, packets_per_second: 0.5, packet_bytes: 1400}
  - {name: telemetry, flows: 150, packets_per_second: 1.25, packet_bytes: 1400}
  - {name: backups, class: bulk, flows: 6, packets_per_second: 100, packet_bytes: 1500}
events:
  - {at: 6s, for: 1s, action: set_paths, providers: [a], down: true}
  - {at: 8s, for: 1s, action: set_paths, providers: [a], down: true}
  - {at: 10s, for: 1s, action: set_paths, providers: [a], down: true}
  - {at: 12s, for: 1s, action: set_paths, providers: [a], down: true}
  - {at: 14s, for: 1s, action: set_paths, providers: [a], down: true}
  - {at: 24s, for: 8s, action: kill, controller: leader}
  - {at: 24s, for: 8s, action: set_paths, providers: [b], down: true}
  - {at: 42s, for: 10s, action: pause, controller: leader}
  - {at: 42.5s, for: 0.4s, action: set_paths, providers: [c], down: true}
  - {at: 43.3s, for: 0.4s, action: set_paths, providers: [c], down: true}
  - {at: 44.1s, for: 0.4s, action: set_paths, providers: [c], down: true}
  - {at: 44.9s, for: 0.4s, action: set_paths, providers: [c], down: true}
  - {at: 45.7s, for: 0.4s, action: set_paths, providers: [c], down: true}
  - {at: 60s, for: 4s, action: set_paths, providers: [d], down: true}
  - {at: 68s, for: 4s, action: set_paths, providers: [d], down: true}
  - {at: 76s, for: 4s, action: set_paths, providers: [d], down: true}
  - {at: 90s, for: 7s, action: set_paths, providers: [a, b, c], down: true}
  - {at: 104s, for: 7s, action: set_paths, providers: [b, c, d], down: true}
