# The keys of refused searches filled a router's heap

Status: fixed
Kind: crash or hang

Found by a tester of the libraries, with 140 searches that each had 20 keys of 49 kB. It did not show in two later runs on a heap of 2 GiB, but does every time on 160 MiB.

## Cause

A Jackson factory keeps up to 6,000 keys that its parsers have met, and each parser that meets a new key copies them all.

## Fix

`StrictJson` replaces its factory after each MiB that it has parsed, and a response's second pass has a factory of its own.

Turning the table off was ruled out: Jackson then reads bytes through a `Reader`, which replaces bad UTF-8 where the byte parser refuses it. A limit on a key's
length would make stored listings unreadable.

## Test

`SmallHeapIT.theKeysOfRefusedSearchesAreNotKept`.

## Cost

An atomic addition for each parse, and a new table now and then.
