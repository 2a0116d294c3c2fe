# A late script got a noop from a later write

Status: fixed
Kind: wrong answer

**Found by** holding a script in a frozen router.

**How it showed.** The script counted a click only while the listing was open. A later update closed it, and the script then got a 200 with `noop`. In the order of arrival, it would have counted.

**Cause.** The leader confirmed a noop before it judged whether the request was late. That is right only for an update whose values are given.

**Fix.** A script's noop is judged as its write would be, and gets a 429.

**Test.** `ScriptedUpdatesTest.aLateScriptGetsNoNoopFromALaterWrite`.
