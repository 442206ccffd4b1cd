package wire

// WithBackupPrefixes is a bit of the optional byte after an AssignmentRequest. It asks for
// Assignment.backup_prefixes, with which an edge of version 0.2.0 would refuse the assignment.
const WithBackupPrefixes byte = 1
