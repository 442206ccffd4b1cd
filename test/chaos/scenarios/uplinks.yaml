# Every site has two uplinks. One of them fails in each way, and the other must carry its traffic.
name: uplinks
seed: 124
duration: 84s
underlay: {pops: 8, path_capacity_mbps: 50, port_capacity_mbps: 200}
sites: {count: 64, tenants: 2, uplinks: 2}
traffic:
  - {name: calls, class: voice, pairs: zipf, flows: 24, bidirectional: true}
  - {name: orders, class: trading, flows: 8, from: iad, bidirectional: true}
  - {name: office, flows: 30, packets_per_second: 20, packet_bytes: 1400}
  - {name: downloads, class: bulk, flows: 6, to: iad, packets_per_second: 200, packet_bytes: 1400}
events:
  - {at: 2s, for: 8s, action: set_uplink, pop: iad, uplink: 0, down: true}
  - {at: 12s, for: 8s, action: set_uplink, pop: iad, uplink: 1, down: true, one_way: true}
  - {at: 22s, for: 8s, action: set_uplink, pop: lhr, uplink: 0, loss_percent: 8}
  - {at: 32s, for: 8s, action: set_uplink, pop: sin, uplink: 0, mtu: 1000}
  - {at: 42s, for: 8s, action: set_uplink, pop: iad, uplink: 0, add_delay_ms: 60, duplicate_percent: 20}
  - {at: 52s, for: 8s, action: set_uplink, pop: iad, uplink: 0, capacity_mbps: 2}
  # An uplink and the primary PoP fail together, without a controller.
  - {at: 66s, action: partition, pops: all}
  - {at: 68s, for: 8s, action: set_uplink, pop: iad, uplink: 0, down: true}
  - {at: 68s, for: 8s, action: kill, pop: iad}
