# `load` took a damaged gzip member for the end of the file

Status: fixed
Kind: lost data

**Found by** a tester of the libraries' use.

**How it showed.** Of two files joined with `cat`, with a flipped bit in the second's header, half the rows were loaded, with exit 0.

**Cause.** `GZIPInputStream` ignores whatever follows a member and is no header.

**Fix.** Commons Compress reads the file, and refuses such bytes. A later pass that finds another number of rows than the first fails too.

**Test.** `ListingFileTest.gzipIsReadAndACutOneIsRefused`.

**Cost.** Two more libraries. A gzip file that is padded with zeros is refused.
