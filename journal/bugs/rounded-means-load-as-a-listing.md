# A row of rounded means under an unknown label loads as a listing

Status: open
Kind: wrong answer

**Found by** a review of [the fix for listings that were taken for means](ordinary-row-is-taken-for-a-mean.md).

**How it shows.** A table of jobs that pay 12, 30 and 25 ends with `Media,,22`. That row loads as a listing, with exit code 0, as in 0.3.0. So does a row of totals that has three texts, or a label such as `Ergebnis 2026`.

**Cause.** `Totals` takes such a row for a job with a typical pay and no city. Only the label's meaning tells them apart.

**What was tried.** Reporting these rows left ordinary listings out, and refused whole files.

**Test.** `TwoReadingsTest.aRowOfRoundedMeansIsReported` is expected to fail.
