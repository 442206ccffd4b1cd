# The dashboard kept filters, misread times and showed an unknown load as zero

**Found by** an independent model tester of the dashboard, in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A tenant who signed in after an admin saw the admin's filters. | They are in the URL, which a sign-out kept. | The end of a session clears them. A mistyped token does not, so a shared link keeps its view. |
| A filter from 21:05 to 21:05 missed an incident at 21:05:09. | The input has no seconds. | An `until` without seconds includes its minute. |
| `#since=10m` gave a protobuf error. | The text went to the API unparsed. | The page reads the formats of the CLI. |
| While no PoP reported, the load was "0 kbit/s" and "no traffic". | A missing report counted as 0. | Loads are `unknown`, or lower bounds while only some PoPs report. |

**Cost.** A token that expires takes the view with it.

**Tests.** `TestDashboardShowsAnUnknownLoadAndFiltersByTime` and `TestDashboardClearsFiltersWithTheSession`.
