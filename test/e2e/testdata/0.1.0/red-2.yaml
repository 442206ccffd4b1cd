version: 1
data_directory: red-2/data
credentials_directory: red-2/credentials
log_level: INFO
log_format: text
tun:
    name: vasterline0
    queues: 1
