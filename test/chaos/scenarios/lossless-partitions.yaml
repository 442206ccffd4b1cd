# PoPs lose the controller in every way, and nothing else fails. No packet may be lost.
name: lossless-partitions
seed: 48
duration: 60s
underlay: {pops: 12}
sites: {count: 120, tenants: 4}
traffic:
  - {name: calls, class: voice, pairs: zipf, flows: 30, packets_per_second: 50, packet_bytes: 200, bidirectional: true}
  - {name: orders, class: trading, pairs: uniform, flows: 6, packets_per_second: 50, packet_bytes: 128}
  - {name: mesh, class: default, pairs: all_pops, packets_per_second: 4, packet_bytes: 64}
  - {name: uploads, class: bulk, pairs: uniform, flows: 10, packets_per_second: 100, packet_bytes: 1200}
events:
  - {at: 3s, for: 8s, action: partition, pops: all}
  - {at: 15s, for: 6s, action: partition, pops: all, one_way: true}
  - {at: 25s, for: 8s, action: partition, pops: [iad, sin]}
  - {at: 37s, for: 6s, action: partition, controller: leader}
  - {at: 47s, for: 8s, action: partition, controller: all}
