# scale-pops with a quarter of the sites and about half of the traffic, which leaves 32 cores time to spare.
name: scale-pops-light
seed: 46
duration: 54s
controllers: 5
underlay: {pops: 120, path_capacity_mbps: 80, port_capacity_mbps: 400}
sites: {count: 2400, tenants: 300, zipf_exponent: 0.8}
traffic:
  - {name: calls, class: voice, pairs: zipf, zipf_exponent: 1.1, flows: 200, packets_per_second: 50, packet_bytes: 200, bidirectional: true}
  - {name: orders, class: trading, pairs: uniform, flows: 25, packets_per_second: 50, packet_bytes: 128, bidirectional: true}
  - {name: office, class: default, pairs: uniform, flows: 150, packets_per_second: 50, packet_bytes: 576}
  - {name: uploads, class: bulk, pairs: uniform, flows: 60, packets_per_second: 100, packet_bytes: 1200}
events:
  - {at: 3s, for: 4s, action: kill, pop: busiest_home}
  - {at: 14s, for: 4s, action: pause, pop: busiest_transit}
  - {at: 25s, for: 4s, action: set_paths, from: [sin], down: true}
  - {at: 37s, for: 6s, action: partition, pops: all}
  - {at: 47s, action: partition, pops: all}
