# Filters lost incidents and sites

**Found by** independent model testers of configuration changes and of the dashboard. `--pop` omitted a provider's outage, `--tenant` with
`--pop` omitted a site's, and a search for "not joined" found nothing.

**Cause.** A provider's fault has no PoPs. The tenant's view of an incident was built from the ten listed sites. The search knew only
`not_joined`.

**Fix.** A provider's incident has the PoPs of the faults that it explains. The tenant's view is built from all its sites before the limit
applies. The search takes both spellings.

**Cost.** A tenant's query decodes all its sites of each matching site or uplink incident.

**Test.** `TestThePoPFilterFindsAProviderOutage`, `TestThePoPFilterCoversSitesBeyondTheSiteLimit` and
`TestASearchFindsAStateAsItIsDisplayed`.
