# Chaos seed 406 of version 0.1.0. A route fails with iad at 32 s and with a cable at 76 s, and a call must
# be back within 10% of the best route 5 s after the cable's repair.
name: route-flaps
seed: 406
duration: 3m25s
controllers: 5
underlay: {pops: 15, path_capacity_mbps: 20, port_capacity_mbps: 60}
sites: {count: 160, tenants: 5, zipf_exponent: 0.8}
traffic:
    - name: calls
      class: voice
      pairs: zipf
      zipf_exponent: 1.1
      flows: 24
      packets_per_second: 50
      packet_bytes: 200
      bidirectional: true
    - name: broadcasts
      class: voice
      pairs: uniform
      zipf_exponent: 1.1
      flows: 8
      packets_per_second: 50
      packet_bytes: 200
    - name: orders
      class: trading
      pairs: uniform
      zipf_exponent: 1.1
      flows: 4
      packets_per_second: 50
      packet_bytes: 128
      bidirectional: true
    - name: reachability
      class: default
      pairs: all_pops
      zipf_exponent: 1.1
      flows: 1
      packets_per_second: 2
      packet_bytes: 64
    - name: office
      class: default
      pairs: uniform
      zipf_exponent: 1.1
      flows: 20
      packets_per_second: 10
      packet_bytes: 576
    - name: backups
      class: bulk
      pairs: uniform
      zipf_exponent: 1.1
      flows: 10
      to: [iad]
      packets_per_second: 100
      packet_bytes: 1500
config_load: {clients: 4, writes_per_second: 10, reads_per_second: 40}
events:
    - at: 7.6s
      for: 290ms
      action: kill
      controller: minority
      disk: empty
    - at: 7.84s
      for: 1.78s
      action: partition
      controller: all
    - at: 7.92s
      for: 10.35s
      action: set_paths
      providers: [d]
      from: [iad]
      one_way: true
      add_delay_ms: 30
      jitter_ms: 0
    - at: 31.43s
      for: 11.02s
      action: pause
      controller: majority
    - at: 31.62s
      for: 11.57s
      action: kill
      pop: busiest_home
    - at: 31.66s
      for: 2.07s
      action: set_access
      pop: nrt
      sites_percent: 100
      duplicate_percent: 20
    - at: 51.09s
      for: 10.03s
      action: partition
      pops: [all]
    - at: 52.37s
      for: 11.83s
      action: set_access
      pop: fra
      sites_percent: 30
      down: true
    - at: 53.11s
      for: 10.25s
      action: drain
      pop: syd
      restart: true
    - at: 1m14.28s
      for: 10.22s
      action: set_paths
      providers: [d]
      to: [gru]
      one_way: true
      down: true
    - at: 1m15.37s
      for: 2.12s
      action: set_paths
      to: [mad]
      one_way: true
      down: true
    - at: 1m15.73s
      for: 1.93s
      action: cut_cable
      cable: pacific-north
    - at: 1m35.86s
      for: 730ms
      action: set_port
      pop: nrt
      providers: [c]
      capacity_mbps: 5
    - at: 1m37.3s
      for: 10.81s
      action: move_prefixes
      pop: busiest_home
      sites_percent: 20
    - at: 1m37.69s
      for: 11.05s
      action: move_sites
      pop: busiest_transit
      sites_percent: 30
    - at: 1m57.82s
      for: 10.43s
      action: kill
      pop: sin
      disk: stale
    - at: 1m59.73s
      for: 11.04s
      action: set_access
      pop: ord
      sites_percent: 100
      rebind: true
    - at: 1m59.81s
      for: 10.61s
      action: set_paths
      providers: [a]
      down: true
    - at: 2m19.27s
      for: 11.92s
      action: kill
      controller: minority
    - at: 2m20.02s
      for: 220ms
      action: delete_sites
      pop: dxb
      sites_percent: 20
    - at: 2m21.67s
      for: 11.95s
      action: set_paths
      providers: [c]
      mtu: 1400
    - at: 2m41.3s
      for: 1.41s
      action: kill
      pop: nrt
      disk: empty
    - at: 2m42.66s
      for: 11.03s
      action: set_paths
      providers: [b]
      duplicate_percent: 50
      corrupt_percent: 5
    - at: 2m42.7s
      for: 330ms
      action: set_paths
      providers: [d]
      loss_percent: 4
      loss_burst: 1
    - at: 3m3.79s
      for: 2.1s
      action: set_paths
      providers: [a]
      to: [hkg]
      capacity_mbps: 3
    - at: 3m4.39s
      for: 10.97s
      action: partition
      pops: [bom]
      one_way: true
    - at: 3m5.99s
      for: 650ms
      action: pause
      pop: busiest_home
