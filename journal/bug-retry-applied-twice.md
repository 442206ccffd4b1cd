# A retry could be applied twice at a high write rate

**Found by** a model reading the journal: above 3,300 writes a second, 100,000 results cover less than the 30 s for which a client
retries.

**Cause.** Results were bounded only by count.

**Fix.** Results are also kept for a minute. If they exceed 128 MiB, the API throttles writes, in turns between accounts, instead
of dropping results.

**Cost.** Up to about 128 MiB per replica. A replica with a wrong clock shortens the minute, but never the 100,000.

**Test.** `TestRetryIsAppliedOnceAtHighWriteRate`.
