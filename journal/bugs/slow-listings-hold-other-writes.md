# Deleting many listings that are slow to analyse holds up other indexes' writes

Status: open
Kind: crash or hang

Found while testing the limits of analysis. Forty listings each took about 70,000,000 steps under `\S+@\S+`, which is about a second. While a delete by query removed them, a new listing
in another index waited 10 s and got a 429. Health stayed green, nothing was lost, and writes went on afterwards.

## Cause

A server subtracts a deleted, edited or moved listing's words by analysing it again, on the one thread that also grants room to every index's writes.

## What would fix it

Analysing before the change reaches that thread, with a queue for each index. That was not tried. A budget in step with a listing's size would shorten the wait, but would refuse
ordinary listings under patterns with long lists of words.

## Test

`ShareCounterTest.aDeletedListingIsNotAnalysedOnTheThreadThatGrantsRoom`, which is expected to fail.
