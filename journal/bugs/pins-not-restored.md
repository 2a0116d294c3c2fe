# The list of pins could not be pinned again, and `pin Nurse` pinned nothing

Status: fixed
Kind: other

**Found by** a tester of the manual's procedures, and reading the code.

**How it showed.** `pin $(cat pinned.txt)` pinned `Pinned:`, and split `city=New York`. A word that is not spelled as indexed was listed as pinned, and matched no listing.

**Cause.** The list was written for people, and no word was checked.

**Fix.** The list has a word a line, as JSON if a line cannot show it, and `pin --from FILE` reads it. A word on the command line is refused unless some index could hold it.
The tester's script splits the list at spaces as a shell would, so that row of it still differs: `York` is refused, and nothing is pinned. Its control drops the heading, which is gone. The manual gives `--from`.

**Test.** `PinIT`.

**Cost.** The list has no heading and no indent.
