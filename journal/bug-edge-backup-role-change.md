# An edge missed a swap of owner and backup site

- **Found by:** an independent model tester of the edge.
- **Symptom:** after one transaction swapped the owner and the backup site of a prefix, both edges' own packets were lost, while they were ready.
- **Cause:** the site's digest hashed both prefix lists as one sequence, so the edge fetched nothing.
- **Fix:** the digest includes each list's length, and the edge compares backup prefixes too.
- **Cost:** none.
- **Test:** `TestEdgeLearnsThatItsBackupPrefixBecameItsOwn`.
