# A PoP returns after a change that it missed or lost. Its sockets hold packets that the change forbids.
name: missed-changes
seed: 123
duration: 70s
underlay: {pops: 8}
sites: {count: 64, tenants: 2}
traffic:
  - {name: calls, class: voice, flows: 40, bidirectional: true}
  - {name: local, class: voice, flows: 6, from: iad, to: iad}
  - {name: orders, class: trading, flows: 20, bidirectional: true}
events:
  - {at: 2s, for: 7s, action: pause, pop: iad}
  - {at: 3s, for: 10s, action: deny_sites, pop: iad, sites_percent: 50}
  - {at: 16s, for: 7s, action: pause, pop: lhr}
  - {at: 17s, for: 10s, action: revoke_sites, pop: lhr, sites_percent: 50}
  # From here on, only peers can tell a PoP what it missed.
  - {at: 30s, for: 10s, action: kill, pop: sin}
  - {at: 31s, action: move_prefixes, pop: sin, sites_percent: 50}
  - {at: 32s, for: 16s, action: pause, pop: sjc}
  - {at: 33s, action: delete_sites, pop: sjc, sites_percent: 50}
  - {at: 34s, action: deny_sites, pop: fra, sites_percent: 50}
  - {at: 38s, action: kill, controller: all}
  - {at: 56s, for: 1s, action: kill, pop: fra, disk: stale}
