# A NAT changes the ports of idle, sending and receive-only sites, alone and during other faults.
name: rebind
seed: 105
duration: 85s
controllers: 3
underlay: {pops: 8, path_capacity_mbps: 20, port_capacity_mbps: 60}
sites: {count: 300, tenants: 6}
config_load: {clients: 4, writes_per_second: 10, reads_per_second: 40}
traffic:
  - {name: calls, class: voice, pairs: zipf, flows: 24, bidirectional: true}
  - {name: broadcasts, class: voice, flows: 8}
  - {name: orders, class: trading, flows: 4, bidirectional: true}
  - {name: reachability, pairs: all_pops, packets_per_second: 2, packet_bytes: 64}
  - {name: sparse, flows: 150, packets_per_second: 0.5, packet_bytes: 1400}
  - {name: backups, class: bulk, flows: 6, packets_per_second: 100, packet_bytes: 1500}
events:
  - {at: 6s, action: set_access, pop: iad, rebind: true}
  - {at: 16s, for: 1s, action: set_access, pop: lhr, rebind: true}
  - {at: 26s, for: 7s, action: set_paths, providers: [a], down: true}
  - {at: 26s, action: set_access, pop: sin, rebind: true}
  - {at: 42s, action: set_access, pop: sjc, rebind: true}
  - {at: 43s, for: 7s, action: kill, pop: sjc}
  - {at: 58s, for: 20s, action: partition, pops: all}
  - {at: 66s, action: set_access, pop: iad, rebind: true}
