# Old definitions filled the heap

Status: fixed
Kind: crash or hang

Found by a tester of crashes. An index with 25,000 synonym rules gained one field with each listing, and at the 82nd its servers ran out of heap.

## Cause

Each node kept its last 256 parsed definitions, each with analyzers of its own: 6 MB here.

## Fix

A parsed definition is kept only while something holds its text, which in practice is a recent map. Definitions with equal `analysis` share their analyzers and
that part of their JSON, so a new field builds none.

A cache bounded by weight was ruled out: Caffeine favours what was used often, so it could refuse the one definition that is in use.

## Test

`AnalysisLimitsTest.versionsOfADefinitionShareAnalyzersAndOldOnesAreDropped`.

## Cost

None measured. New `analysis` settings are built twice on the router that checks them.
