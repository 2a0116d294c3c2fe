# `load` took a notice for a listing, and let a versioned hit replace another index's

Status: fixed
Kind: wrong answer

**Found by** a review of the known issues.

**How it showed.** With exit 0, `{"id": 0, "title": "Terms", "legal": "..."}` became a listing, as did a notice in mid-file. Under `--external-versions`, a second index's hits replaced the first's wherever their versions were higher.

**Cause.** Only a missing id or title, at an end of the file, raised a doubt. A higher version was taken to show that two listings are one, though two indexes number their versions alike too.

**Fix.** Any object is reported that lacks keys which all the others have, if most of its other keys are its own. `--no-notices` says that it is a listing. A hit whose version would replace a different listing needs `--same-feed`, as one without a version does.

**Limit.** A notice that has every key that the listings share is, byte for byte, a listing with further fields. No program can tell them apart, so it loads.

**Test.** `ListingFileTest.andOneAnywhereThatLacksWhatAllListingsHave` and `FeedsIT.aHigherExternalVersionDoesNotShowThatItIsTheSameListing`.

**Cost.** A second load of changed hits with external versions needs `--same-feed`.
