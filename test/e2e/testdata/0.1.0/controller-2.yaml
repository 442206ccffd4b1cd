version: 1
data_directory: controller-2/data
credentials_directory: controller-2/credentials
log_level: INFO
log_format: text
name: controller-2
api_listen: 192.0.2.2:7443
api_advertise: 192.0.2.2:7443
ports:
    - provider: a
      listen: 192.0.2.2:7400
      advertise: 192.0.2.2:7400
