version: 1
data_directory: controller/data
credentials_directory: controller/credentials
log_level: INFO
log_format: text
name: controller-1
api_listen: 192.0.2.1:7443
api_advertise: 192.0.2.1:7443
ports:
    - provider: a
      listen: 192.0.2.1:7400
      advertise: 192.0.2.1:7400
