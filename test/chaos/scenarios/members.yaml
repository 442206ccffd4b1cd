# One member of a PoP fails in each way, and the others must carry its sites and its transit traffic.
name: members
seed: 125
duration: 100s
underlay: {pops: 8, path_capacity_mbps: 20, port_capacity_mbps: 60, members: {default: 1, iad: 3, lhr: 2, nrt: 2, sin: 2}}
sites: {count: 96, tenants: 2}
traffic:
  - {name: calls, class: voice, pairs: zipf, flows: 24, bidirectional: true}
  - {name: orders, class: trading, flows: 8, bidirectional: true}
  - {name: reachability, pairs: all_pops, packets_per_second: 5, packet_bytes: 64}
  - {name: backups, class: bulk, flows: 12, from: iad, to: lhr, packets_per_second: 200, packet_bytes: 1400}
events:
  - {at: 2s, for: 7s, action: kill, pop: iad, member: 0}
  - {at: 12s, for: 7s, action: pause, pop: lhr, member: 1}
  - {at: 13s, for: 8s, action: deny_sites, pop: lhr, sites_percent: 30}
  - {at: 22s, for: 8s, action: drain, pop: iad, member: 1, restart: true}
  - {at: 32s, for: 8s, action: set_member, pop: iad, member: 2, providers: a, down: true}
  - {at: 42s, for: 8s, action: set_member, pop: iad, member: 1, lan: true, down: true}
  - {at: 52s, for: 8s, action: set_member, pop: nrt, member: 0, down: true}
  - {at: 62s, for: 1s, action: kill, pop: sin, member: 0, disk: empty}
  - {at: 70s, for: 1s, action: kill, pop: lhr, member: 0, disk: stale}
  - {at: 80s, action: partition, pops: all}
  - {at: 82s, for: 8s, action: kill, pop: busiest_transit, member: 1}
