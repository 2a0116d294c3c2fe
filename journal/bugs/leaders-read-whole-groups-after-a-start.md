# After a start or in a load, leaders analysed whole groups to find a few listings

Status: fixed
Kind: other

**Found by** `BackgroundWorkIT`, which failed once on overloaded cores: 5,393 listings were read, where it allows 800.

**How it showed.** Logging showed such reads in six of seven runs. In one, 5,041 of 40,000 listings had been read 2 s before the test began to count. On slower cores they can last into the test.

**Cause.** A start or a load leaves the delta without postings until somebody searches. A leader that looked for a word's listings meanwhile took the whole index for unable to tell, and read and analysed every listing of that server in the group, also those in bases.

**Fix.** It finds them by the delta's term numbers, which go from each listing to its words.

**Test.** `PostingsFinderTest.aDeltaThatALoadOrAStartHasLeftWithoutPostingsGivesTheSame`. It replaces a test that expected no answer there. `BackgroundWorkIT` is unchanged.
