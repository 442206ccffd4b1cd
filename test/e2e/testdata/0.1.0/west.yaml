version: 1
data_directory: west/data
credentials_directory: west/credentials
log_level: INFO
log_format: text
ports:
    - provider: a
      listen: 192.0.2.11:7401
