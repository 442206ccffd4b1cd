underlay: {pops: 6, members: {lhr: 2}}
sites: {count: 18, tenants: 2}
traffic:
  - {name: call, class: voice, from: [iad], to: [sin], bidirectional: true}
  - {name: orders, class: trading, flows: 4, from: [lhr], to: [fra], bidirectional: true, packets_per_second: 100, stop: 3s}
  - {name: backup, class: bulk, flows: 2, from: [sjc], to: [lhr], packet_bytes: 1500, packets_per_second: 200, stop: 3s}
