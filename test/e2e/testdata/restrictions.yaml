name: restrictions
duration: 7s
controllers: 1
underlay: {pops: 3, members: {iad: 2}}
sites: {count: 3, uplinks: 2}
traffic: [{class: voice, pairs: all_pops}]
events:
  - {at: 0.2s, for: 3s, action: deny_sites, pop: lhr}
  - {at: 0.2s, for: 3s, action: revoke_sites, pop: sin}
  - {at: 1s, action: kill, pop: iad, member: 0}
  - {at: 2s, action: set_uplink, pop: lhr, uplink: 0, down: true}
