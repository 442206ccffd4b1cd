# `vasterline edge join` writes /etc/vasterline/edge.yaml. See docs/node-configuration.md.
version: 1
data_directory: /var/lib/vasterline/edge/data
credentials_directory: /var/lib/vasterline/edge/credentials
metrics_listen: 127.0.0.1:7492
log_level: info
log_format: json
uplinks:
  - {interface: wan0, upload_mbps: 20, download_mbps: 100}
  - {interface: wwan0, metered: true}
tun:
  name: vasterline0
  addresses: [10.1.0.1/32]
  queues: 2
lan_routes:
  - prefix: 10.1.8.0/24
    via: 10.1.1.2
