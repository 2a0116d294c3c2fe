# `up` failed after three minutes because of a stuck word

Status: fixed
Kind: other

**Found by** the testers' case `outage-leaves-words-above-limit`, whose restart failed once. It repeated when 552 listings with one word were left in one group of seven servers' 28.

**How it showed.** Every node ran, and `up` ended with "The cluster is running but not green after 180 s".

**Cause.** `up` was meant to pass over such a word, and did so if health had exactly one problem. Real health names the word in two lines. The test's stub gave only the first.

**Fix.** `up` returns when every problem is one of those two lines. `Lapse` now makes and recognizes both.

**Test.** `ReadinessTest.aWordThatHealthNamesInTwoLinesIsNotWaitedFor`.

**Cost.** None.
