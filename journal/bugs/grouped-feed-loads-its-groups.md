# An XML feed that groups its jobs is loaded as one listing for each group

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** Each employer has a `title` and several `item` elements. Five jobs became two listings, with exit code 0. If the jobs are named `job`, `load` asks for `--rows`.

**Suspected cause.** In `XmlListings.candidates`, a list inside a repeated element with a title is a rival only if its name is in `JOB_WORDS`.

**To try.** Ask whenever the inner list has its own ids or titles and more fields than its holder.

**Test.** `XmlMeaningTest.groupsAreNoListingsWhateverTheirJobsAreCalled` is expected to fail.
