# Prefixes move while PoPs have no controller. They must learn each move from their peers.
name: cut-off-prefixes
seed: 121
duration: 56s
underlay: {pops: 8}
sites: {count: 48, tenants: 2}
traffic:
  - {name: calls, class: voice, flows: 18, from: lhr, to: [nrt, gru, syd], bidirectional: true}
  - {name: orders, class: trading, flows: 6, from: lhr, to: [nrt, gru, syd]}
  - {name: reachability, pairs: all_pops, packets_per_second: 5, packet_bytes: 64}
events:
  # The ingress is cut off.
  - {at: 2s, for: 16s, action: partition, pops: lhr}
  - {at: 4s, for: 7s, action: move_prefixes, pop: nrt}
  # So is the old owner's PoP.
  - {at: 20s, for: 16s, action: partition, pops: [lhr, gru]}
  - {at: 22s, for: 7s, action: move_prefixes, pop: gru}
  # The sites fail over to a standby that was cut off before the move.
  - {at: 38s, action: partition, pops: fra}
  - {at: 40s, action: move_prefixes, pop: syd}
  - {at: 46s, action: kill, pop: lhr}
