version: 1
data_directory: red-1/data
credentials_directory: red-1/credentials
log_level: INFO
log_format: text
tun:
    name: vasterline0
    queues: 1
