# Cable cuts at full size: two with a controller, and two without. Needs 32 idle cores.
name: scale-cables
seed: 45
duration: 50s
controllers: 5
underlay: {pops: 120, path_capacity_mbps: 80, port_capacity_mbps: 400}
sites: {count: 9000, tenants: 300, zipf_exponent: 0.8}
traffic:
  - {name: calls, class: voice, pairs: zipf, zipf_exponent: 1.1, flows: 450, packets_per_second: 50, packet_bytes: 200, bidirectional: true}
  - {name: orders, class: trading, pairs: uniform, flows: 25, packets_per_second: 50, packet_bytes: 128, bidirectional: true}
  - {name: mesh, class: default, pairs: all_pops, packets_per_second: 2, packet_bytes: 80}
  - {name: uploads, class: bulk, pairs: zipf, zipf_exponent: 1.1, flows: 120, packets_per_second: 100, packet_bytes: 1200}
events:
  - {at: 4s, for: 5s, action: cut_cable, cable: red-sea}
  - {at: 15s, for: 5s, action: cut_cable, cable: pacific-north}
  - {at: 27s, action: partition, pops: all}
  - {at: 30s, for: 5s, action: cut_cable, cable: atlantic-north}
  - {at: 44s, action: cut_cable, cable: americas-east}
