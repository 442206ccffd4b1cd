# Sites are denied, revoked and deleted while the PoPs at both ends of their flows have no controller.
name: cut-off-restrictions
seed: 122
duration: 60s
underlay: {pops: 8}
sites: {count: 48, tenants: 2}
traffic:
  - {name: calls, class: voice, flows: 12, from: lhr, to: nrt, bidirectional: true}
  - {name: local, class: voice, flows: 4, from: lhr, to: lhr}
  - {name: orders, class: trading, flows: 4, from: lhr, to: nrt, bidirectional: true}
  - {name: reachability, pairs: all_pops, packets_per_second: 5, packet_bytes: 64}
events:
  - {at: 2s, action: partition, pops: [lhr, fra, nrt]}
  - {at: 4s, for: 6s, action: deny_sites, pop: nrt}
  - {at: 17s, for: 6s, action: revoke_sites, pop: lhr, sites_percent: 50}
  - {at: 30s, for: 6s, action: delete_sites, pop: lhr, sites_percent: 50}
  # A rule that is in force must survive the failover from lhr to fra.
  - {at: 43s, action: deny_sites, pop: nrt, sites_percent: 50}
  - {at: 50s, action: kill, pop: lhr}
