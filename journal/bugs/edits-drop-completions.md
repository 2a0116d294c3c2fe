# Editing a listing's weight made the best completion vanish

Status: fixed
Kind: wrong answer

**Found by** a tester of ranking.

**How it showed.** 98 of 684 answers lacked "Nurse", which 50 untouched listings offered.

**Cause.** The chosen listing was fetched by its old rank, and its option was dropped if that failed.

**Fix.** The last step checks what the earlier ones found, and starts again on held views if it has changed. See [one view](../one-view.md).

**Test.** `OneViewIT.noCompletionVanishes`.

**Cost.** That page has it.
