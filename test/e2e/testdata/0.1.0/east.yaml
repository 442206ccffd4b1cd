version: 1
data_directory: east/data
credentials_directory: east/credentials
log_level: INFO
log_format: text
ports:
    - provider: a
      listen: 192.0.2.31:7401
