version: 1
providers:
- name: a
pops:
- name: east
  ports:
    - provider: a
      address: 192.0.2.31:7401
      capacity_mbps: 1000
- name: west
  ports:
    - provider: a
      address: 192.0.2.11:7401
      capacity_mbps: 1000
classes:
- name: bulk
  objective: bandwidth
  copies: 1
- name: default
  objective: latency
  priority: 2
  copies: 1
- name: trading
  objective: latency
  priority: 7
  copies: 2
- name: voice
  objective: latency
  priority: 6
  copies: 1
tenants:
- name: red
sites:
- name: red-1
  tenant: red
  prefixes: [10.1.0.0/24]
  pops: [west]
  class_rates_mbps:
    voice: 10
- name: red-2
  tenant: red
  prefixes: [10.2.0.0/24, 'fd00:2::/64']
  pops: [east]
- name: red-3
  tenant: red
  prefixes: [10.3.0.0/24]
policies:
- name: default
  rules:
    - name: voice
      dscp: [EF]
      class: voice
    - name: trading
      dscp: [CS4]
      class: trading
    - name: bulk
      dscp: [CS1, LE]
      class: bulk
- name: red
  tenant: red
  rules:
    - name: telnet
      protocol: tcp
      destination_ports: ["23"]
      deny: true
