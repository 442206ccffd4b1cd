# Changes at full size: a cable is cut, a busy PoP is drained and restarted, and sites that every
# PoP sends to are deleted. Needs 32 idle cores.
name: scale-changes
seed: 44
duration: 45s
controllers: 5
underlay: {pops: 120, path_capacity_mbps: 80, port_capacity_mbps: 400}
sites: {count: 9000, tenants: 300, zipf_exponent: 0.8}
traffic:
  - {name: calls, class: voice, pairs: zipf, zipf_exponent: 1.1, flows: 500, packets_per_second: 50, packet_bytes: 200, bidirectional: true}
  - {name: reports, class: default, flows: 400, to: [ord], packets_per_second: 25, packet_bytes: 300}
  - {name: mesh, class: default, pairs: all_pops, packets_per_second: 2, packet_bytes: 80}
  - {name: uploads, class: bulk, pairs: zipf, zipf_exponent: 1.1, flows: 120, packets_per_second: 100, packet_bytes: 1200}
config_load: {clients: 6, writes_per_second: 20, reads_per_second: 60}
events:
  - {at: 7s, for: 7s, action: cut_cable, cable: red-sea}
  - {at: 21s, for: 9s, action: drain, pop: fra, restart: true}
  - {at: 37s, action: delete_sites, pop: ord, sites_percent: 100}
