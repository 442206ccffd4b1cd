# Bulk moves to other PoPs at several times the rate at which an idle pair may start.
name: lossless-bulk
seed: 5
duration: 50s
underlay: {pops: 16, path_capacity_mbps: 20, port_capacity_mbps: 20}
sites: {count: 60, tenants: 1}
traffic:
  - {class: bulk, from: [iad], to: [fra], flows: 3, packets_per_second: 100, packet_bytes: 1200}
  - {class: bulk, from: [iad], to: [fra], flows: 21, packets_per_second: 100, packet_bytes: 1200, start: 2s}
events:
  - {at: 6s, for: 7s, action: drain, pop: fra}
  - {at: 20s, for: 7s, action: drain, pop: iad}
  - {at: 34s, for: 7s, action: move_sites, pop: fra, sites_percent: 100}
