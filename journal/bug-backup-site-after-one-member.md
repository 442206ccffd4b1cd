# The failure of one member's access link sent packets to the backup site

- **Found by:** an independent model tester of members, as a lead.
- **Symptom:** for one round trip after the egress member had lost its link to the owner, packets went to the backup site, although another member reached the owner.
- **Cause:** the member reported the site as down first, and asked its siblings only at the next packet.
- **Fix:** for a site with a backup, a member reports only a doubt until each working sibling has reported its own link as down, or has been silent for 1 s.
  Members tell each other of every change of such a link. A member also uses a sibling while its own link is suspect.
- **Cost:** the backup site takes over when the last member has found the failure, not the first. Beside a member of version 0.2.0, it takes 1 s longer.
- **Test:** `TestBackupSiteGetsNothingWhileASiblingReachesTheOwner`.
