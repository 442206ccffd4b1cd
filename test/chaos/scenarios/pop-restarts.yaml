# PoPs return within a second or later, with their own, an empty or an old disk.
name: pop-restarts
seed: 103
duration: 128s
controllers: 3
underlay: {pops: 16, path_capacity_mbps: 20, port_capacity_mbps: 60}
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
  - {at: 10s, for: 0.3s, action: kill, pop: iad}
  - {at: 19s, for: 0.5s, action: kill, pop: lhr, disk: empty}
  - {at: 28s, for: 0.9s, action: kill, pop: sin, disk: stale}
  - {at: 37s, for: 0.7s, action: pause, pop: sjc}
  - {at: 46s, for: 7s, action: kill, pop: busiest_transit, disk: stale}
  - {at: 60s, for: 7s, action: kill, pop: nrt, disk: empty}
  - {at: 74s, for: 7s, action: pause, pop: busiest_home}
  - {at: 88s, for: 0.5s, action: kill, pop: fra}
  # A sparse flow must not lose consecutive packets in a crash loop.
  - {at: 93s, for: 0.5s, action: kill, pop: fra}
  - {at: 95s, for: 0.5s, action: kill, pop: fra}
  - {at: 97s, for: 0.5s, action: kill, pop: fra}
  - {at: 99s, for: 0.5s, action: kill, pop: fra}
  # The same loop without an earlier restart.
  - {at: 112s, for: 0.5s, action: kill, pop: ord}
  - {at: 114s, for: 0.5s, action: kill, pop: ord}
  - {at: 116s, for: 0.5s, action: kill, pop: ord}
  - {at: 118s, for: 0.5s, action: kill, pop: ord}
