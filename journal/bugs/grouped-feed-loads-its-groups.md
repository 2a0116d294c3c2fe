# An XML feed that groups its jobs is loaded as one listing for each group

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** Each employer has a `title` and several `item` elements. Five jobs became two listings, with exit code 0. If the jobs are named `job`, `load` asks for `--rows`.

**Cause.** A list inside a repeated element with a title was a rival only if it was named like a job.

**Fix.** `XmlListings.mayGroup` goes by structure: inner elements are rivals if they have more fields than their holder, or repeat and have titles or ids. RSS's items are only those of its channel, so a job's list of perks is not taken for them.

**Test.** `XmlMeaningTest.groupsAreNoListingsWhateverTheirJobsAreCalled`, `aFileThatMayHaveOtherListingsOrNoneNeedsRows` and `aListInAJobOfRssIsNotItsItems`.

**Cost.** Rows that are not named like jobs, and hold such a list, need `--rows` once.
