# Listings that shared many values stopped every index's writes

Status: fixed
Kind: crash or hang

Found by a tester of crashes. From about the 95th listing with the same 100,000 postcodes, writes to another index got 429s for minutes.

## Cause

A word is named when its count reaches 32, and `PlacementWords.spelling` found each name by hashing the listing's words from the start. All of these reached 32 in one
listing, which made 5 billion hashes on the thread that also grants room to every write.

## Fix

The first spelling finds the places of all the listing's words in one pass.

## Test

`AnalysisLimitsTest.everyWordOfALargeListingCanBeSpelled`, which runs into its time limit without the fix.

## Cost

Eight bytes for each word of a listing, while one of them is being named.
