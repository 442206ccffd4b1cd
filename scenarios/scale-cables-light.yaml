# scale-cables with a quarter of the sites and about half of the traffic, which leaves 32 cores time to spare.
name: scale-cables-light
seed: 45
duration: 50s
controllers: 5
underlay: {pops: 120, path_capacity_mbps: 80, port_capacity_mbps: 400}
sites: {count: 2400, tenants: 300, zipf_exponent: 0.8}
traffic:
  - {name: calls, class: voice, pairs: zipf, zipf_exponent: 1.1, flows: 200, packets_per_second: 50, packet_bytes: 200, bidirectional: true}
  - {name: orders, class: trading, pairs: uniform, flows: 25, packets_per_second: 50, packet_bytes: 128, bidirectional: true}
  - {name: mesh, class: default, pairs: uniform, flows: 4000, packets_per_second: 2, packet_bytes: 80}
  - {name: uploads, class: bulk, pairs: uniform, flows: 40, packets_per_second: 100, packet_bytes: 1200}
events:
  - {at: 4s, for: 5s, action: cut_cable, cable: red-sea}
  - {at: 15s, for: 5s, action: cut_cable, cable: pacific-north}
  - {at: 27s, action: partition, pops: all}
  - {at: 30s, for: 5s, action: cut_cable, cable: atlantic-north}
  - {at: 44s, action: cut_cable, cable: americas-east}
