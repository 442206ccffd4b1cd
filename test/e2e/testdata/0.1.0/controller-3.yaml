version: 1
data_directory: controller-3/data
credentials_directory: controller-3/credentials
log_level: INFO
log_format: text
name: controller-3
api_listen: 192.0.2.3:7443
api_advertise: 192.0.2.3:7443
ports:
    - provider: a
      listen: 192.0.2.3:7400
      advertise: 192.0.2.3:7400
